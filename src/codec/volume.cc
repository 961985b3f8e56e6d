#include "codec/volume.h"

#include <algorithm>
#include <memory>

#include "base/bulk_digest.h"
#include "codec/brick.h"
#include "codec/default_arithmetic.h"

namespace halyard::codec {
namespace {

void for_each_piece(Runs runs, size_t offset, size_t bytes, auto visit) {
  for (size_t run = offset / runs[0].size(), at = offset % runs[0].size(), done = 0; done < bytes; ++run, at = 0) {
    const ByteSpan piece = runs[run].subspan(at, std::min(runs[run].size() - at, bytes - done));
    visit(piece, done);
    done += piece.size();
  }
}

// Parts of `cells` that have at most `most`. All but the last are alike, and a multiple of `unit`.
size_t length_of_parts(size_t cells, size_t most, size_t unit = 1) {
  return round_up((cells - 1) / ((cells - 1) / most + 1) + 1, unit);
}

std::vector<Brick> bricks_of(const VolumeShape& shape) {
  const auto [planes, rows, cells] = shape.cells;
  const size_t value = size_of(shape.element), cell = shape.values_in_cell * value;
  const std::array most{length_of_parts(planes, kMostBrickPlanes),
                        length_of_parts(rows, kRoundBytes / value, kLineBytes / value),
                        length_of_parts(cells, kLongestBrickRow / shape.values_in_cell)};
  std::vector<Brick> bricks;
  for (size_t x = 0; x < planes; x += most[0])
    for (size_t y = 0; y < rows; y += most[1])
      for (size_t z = 0; z < cells; z += most[2])
        bricks.push_back({.element = shape.element,
                          .planes = std::min(most[0], planes - x),
                          .rows = std::min(most[1], rows - y),
                          .row_values = std::min(most[2], cells - z) * shape.values_in_cell,
                          .values_in_cell = shape.values_in_cell,
                          .start = ((x * rows + y) * cells + z) * cell,
                          .plane_stride = rows * cells * cell,
                          .row_stride = cells * cell});
  return bricks;
}

// Visits each piece of a row that the chunk has, with its offset in the array and its place in `by_lane`.
void for_each_row(const Brick& brick, const Chunk& chunk, auto visit) {
  const size_t value = size_of(brick.element), after = chunk.first_step + chunk.steps;
  for (size_t lane = 0; lane < std::min(brick.rows, after); ++lane) {
    size_t at = std::max(chunk.first_step, lane) - lane;
    const size_t end = std::min(after - lane, brick.lane_values());
    for (size_t plane = at / brick.row_values, z = at % brick.row_values; at < end; ++plane, z = 0) {
      const size_t count = std::min(brick.row_values - z, end - at);
      std::byte* const place = chunk.by_lane + (lane * kChunkSteps + at + lane - chunk.first_step) * value;
      visit(brick.offset_of(plane, lane) + z * value, ByteSpan(place, count * value));
      at += count;
    }
  }
}

// What both ends do to a brick. The program's memory is read only into a chunk, since a peer may be writing to it.
class BrickPass {
 public:
  BrickPass(const Brick& largest, const Kernels& all)
      : kernels(all.volume(largest.element)), lines_(kChunkSteps * largest.step_bytes() / kLineBytes) {}

  // Stops, and returns false, if `visit` does. That uses the memory of `arrays`.
  bool for_each_chunk(const Brick& brick, const Filters& filters, std::initializer_list<Runs> arrays,
                      FunctionRef<bool(const Chunk&)> visit) {
    kernels.begin(brick, filters, memory);
    for (size_t step = 0; step < brick.steps(); step += kChunkSteps) {
      rows_.clear();
      for (const Runs runs : arrays)
        if (!runs.empty()) list_rows(brick, {step + kChunkSteps, kChunkSteps, array(0)}, runs);
      const Chunk chunk{step, std::min(kChunkSteps, brick.steps() - step), array(0), array(1), array(2), rows_};
      if (filters.share == 0) std::memset(chunk.references, 0, chunk.steps * brick.step_bytes());
      if (!visit(chunk)) return false;
    }
    return true;
  }

  // Where a lane has no value, it has zero.
  static void read(const Brick& brick, const Chunk& chunk, Runs runs) {
    const size_t bytes = kChunkSteps * brick.step_bytes(), used = kChunkSteps * brick.rows * size_of(brick.element);
    const bool is_full = chunk.first_step > 0 && chunk.first_step + kChunkSteps <= brick.lane_values();
    std::fill(chunk.by_lane + (is_full ? used : 0), chunk.by_lane + bytes, std::byte{});
    for_each_row(brick, chunk, [&](size_t offset, ByteSpan place) { read_runs(runs, offset, place); });
  }
  static void add_to(uint64_t& checksum, const Brick& brick, const Chunk& chunk) {
    checksum = 3 * checksum + bulk_digest({chunk.by_lane, kChunkSteps * brick.rows * size_of(brick.element)});
  }
  // It has room for the body of a chunk.
  std::byte* body() const { return array(3); }

  const VolumeKernels& kernels;
  std::vector<Line> memory;

 private:
  std::byte* array(size_t index) const { return reinterpret_cast<std::byte*>(&arrays_[index * lines_]); }

  void list_rows(const Brick& brick, const Chunk& chunk, Runs runs) {
    for_each_row(brick, chunk, [&](size_t offset, ByteView place) {
      const ByteView rest = runs[offset / runs[0].size()].subspan(offset % runs[0].size());
      rows_.push_back(rest.first(std::min(rest.size(), place.size())));
    });
  }

  std::vector<ByteView> rows_;
  size_t lines_;
  std::unique_ptr<Line[]> arrays_{new Line[6 * lines_]};
};

class BrickEncoder {
 public:
  BrickEncoder(BrickPass& pass, Runs runs, ByteSpan& room, FunctionRef<void()> check)
      : pass_(pass), runs_(runs), room_(room), check_(check) {}

  bool has_fitted() const { return fits_; }

  bool put_if_uniform(const Brick& brick) {
    const size_t value = size_of(brick.element);
    Bytes first(brick.row_values * value), row(first.size());
    read_runs(runs_, brick.start, first);
    if (!std::equal(first.begin() + static_cast<ptrdiff_t>(value), first.end(), first.begin())) return false;
    for (size_t index = 1; index < brick.planes * brick.rows; ++index) {
      read_runs(runs_, brick.offset_of(index / brick.rows, index % brick.rows), row);
      if (std::memcmp(row.data(), first.data(), row.size()) != 0) return false;
    }
    const ByteView one(first.data(), value);
    put(bytes_of(BrickHeader{BrickHeader::Kind::kUniform, bulk_digest(one)})), put(one);
    return true;
  }

  // Returns the brick's checksum.
  uint64_t put_filtered(const Brick& brick, size_t index, References references) {
    std::vector<Runs> usable;
    for (const ReferenceVolume& each : references) usable.push_back(each.checksums[index] ? each.runs : Runs());
    const ByteSpan start = room_;
    const Filters filters = fit_filters(brick, runs_, usable);
    BrickHeader header{BrickHeader::Kind::kFiltered, 0};
    put(bytes_of(header)), put(bytes_of(filters));
    const ReferenceVolume* reference = filters.share != 0 ? &references[filters.reference] : nullptr;
    uint64_t found = 0;
    pass_.for_each_chunk(brick, filters, {reference ? reference->runs : Runs(), runs_}, [&](const Chunk& chunk) {
      if (reference) {
        BrickPass::read(brick, chunk, reference->runs), BrickPass::add_to(found, brick, chunk);
        pass_.kernels.take_references(brick, chunk);
      }
      BrickPass::read(brick, chunk, runs_), BrickPass::add_to(header.checksum, brick, chunk);
      const ByteView body(pass_.body(), pass_.kernels.encode(brick, chunk, pass_.memory.data(), pass_.body()));
      put(bytes_of(static_cast<uint32_t>(body.size()))), put(body);
      return fits_;
    });
    if (fits_ && reference && found != reference->checksums[index])
      return room_ = start, put_filtered(brick, index, {});
    if (fits_) copy_bytes(bytes_of(header), start);
    return header.checksum;
  }

 private:
  void put(ByteView bytes) {
    for (fits_ = fits_ && bytes.size() < room_.size(); fits_ && !bytes.empty();) {
      check_();
      const ByteView piece = bytes.first(std::min(bytes.size(), kMostBytesBetweenChecks));
      copy_bytes(piece, room_);
      room_ = room_.subspan(piece.size()), bytes = bytes.subspan(piece.size());
    }
  }

  BrickPass& pass_;
  Runs runs_;
  ByteSpan& room_;
  FunctionRef<void()> check_;
  bool fits_ = true;
};

bool take_front(ByteView& coded, ByteSpan to) {
  if (coded.size() < to.size()) return false;
  copy_bytes(coded.first(to.size()), to);
  coded = coded.subspan(to.size());
  return true;
}

bool take_uniform(const Brick& brick, Runs runs, ByteView& coded, uint64_t checksum) {
  const size_t value = size_of(brick.element);
  Bytes row(brick.row_values * value);
  if (!take_front(coded, {row.data(), value}) || bulk_digest({row.data(), value}) != checksum) return false;
  for (size_t at = value; at < row.size(); ++at) row[at] = row[at - value];
  for (size_t index = 0; index < brick.planes * brick.rows; ++index)
    write_runs(row, runs, brick.offset_of(index / brick.rows, index % brick.rows));
  return true;
}

}  // namespace

void read_runs(Runs runs, size_t offset, ByteSpan to) {
  for_each_piece(runs, offset, to.size(), [&](ByteView piece, size_t done) { copy_bytes(piece, to.subspan(done)); });
}

void write_runs(ByteView from, Runs runs, size_t offset) {
  for_each_piece(runs, offset, from.size(),
                 [&](ByteSpan piece, size_t done) { copy_bytes(from.subspan(done, piece.size()), piece); });
}

std::optional<ReferenceVolume> encode_volume(const VolumeShape& shape, Runs runs, References references, ByteSpan& room,
                                             FunctionRef<void()> check, const Kernels& kernels) {
  const DefaultArithmetic arithmetic;
  const std::vector<Brick> bricks = bricks_of(shape);
  BrickPass pass(bricks[0], kernels);
  BrickEncoder encoder(pass, runs, room, check);
  ReferenceVolume coded{runs, std::vector<std::optional<uint64_t>>(bricks.size())};
  for (size_t index = 0; index < bricks.size() && encoder.has_fitted(); ++index) {
    if (!encoder.put_if_uniform(bricks[index]))
      coded.checksums[index] = encoder.put_filtered(bricks[index], index, references);
  }
  return encoder.has_fitted() ? std::optional(std::move(coded)) : std::nullopt;
}

bool decode_volume(const VolumeShape& shape, Runs runs, References references, ByteView& coded,
                   FunctionRef<void()> check, const Kernels& kernels) {
  const DefaultArithmetic arithmetic;
  const std::vector<Brick> bricks = bricks_of(shape);
  BrickPass pass(bricks[0], kernels);
  return std::ranges::all_of(bricks, [&](const Brick& brick) {
    check();
    BrickHeader header{};
    Filters filters{};
    if (!take_front(coded, writable_bytes_of(header))) return false;
    if (header.kind == BrickHeader::Kind::kUniform) return take_uniform(brick, runs, coded, header.checksum);
    if (header.kind != BrickHeader::Kind::kFiltered || !take_front(coded, writable_bytes_of(filters))) return false;
    if (filters.share != 0 && filters.reference >= references.size()) return false;
    const Runs reference = filters.share != 0 ? references[filters.reference].runs : Runs();
    uint64_t checksum = 0;
    const auto decode = [&](const Chunk& chunk) {
      uint32_t bytes = 0;
      if (!take_front(coded, writable_bytes_of(bytes)) || bytes > coded.size()) return false;
      if (!reference.empty()) BrickPass::read(brick, chunk, reference), pass.kernels.take_references(brick, chunk);
      const ByteView body = std::exchange(coded, coded.subspan(bytes)).first(bytes);
      if (!pass.kernels.decode(brick, chunk, pass.memory.data(), body)) return false;
      BrickPass::add_to(checksum, brick, chunk);
      for_each_row(brick, chunk, [&](size_t offset, ByteView values) { write_runs(values, runs, offset); });
      return true;
    };
    return pass.for_each_chunk(brick, filters, {reference, runs}, decode) && checksum == header.checksum;
  });
}

}  // namespace halyard::codec
