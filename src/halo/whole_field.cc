#include "halo/whole_field.h"

#include <fcntl.h>

#include <deque>

#include "archive/durable_files.h"
#include "archive/npy.h"
#include "base/digest.h"
#include "base/new_file.h"
#include "collective/grace_period.h"
#include "collective/operations.h"

namespace halyard {
namespace {

using archive::NpyHeader;

// A piece stays in the cache from its packing to its unpacking. A slab is what member 0 holds of a file.
constexpr int64_t kPieceBytes = 256 * kKiB;
constexpr size_t kPiecesInFlight = 4;
constexpr int64_t kSlabBytes = 2 * kMiB;

// Cuts a box into boxes that follow each other in a dense array, of at most `most` cells, or else one.
void for_each_slab(const CellBox& box, AxisOrder order, int64_t most, FunctionRef<void(const CellBox&)> visit) {
  if (box.count() == 0) return;
  Cells step{};
  for (const int axis : order) most /= step[axis] = std::clamp<int64_t>(most, 1, box.length(axis));
  const auto [inner, middle, outer] = order;
  Cells at{};
  for (at[outer] = box.low[outer]; at[outer] < box.high[outer]; at[outer] += step[outer])
    for (at[middle] = box.low[middle]; at[middle] < box.high[middle]; at[middle] += step[middle])
      for (at[inner] = box.low[inner]; at[inner] < box.high[inner]; at[inner] += step[inner])
        visit(box.overlap({at, {at[0] + step[0], at[1] + step[1], at[2] + step[2]}}));
}

// Member 0's work on a file. Its first error is kept, and stops the rest, while the members go on in step.
class FileWork {
 public:
  explicit FileWork(Group& group) : group_(group) {}

  void attempt(FunctionRef<void()> work) try {
    if (group_.members().self() == 0 && news_.status == HALYARD_OK) work();
  } catch (const std::exception& error) {
    const auto* own = dynamic_cast<const Error*>(&error);
    news_.status = own ? own->status() : HALYARD_NO_RESOURCES;
    std::string_view(error.what()).copy(news_.message.data(), news_.message.size() - 1);
  }

  // Collective. Throws that error at every member, or gives them member 0's `flag`.
  bool share(bool flag = false) {
    news_.flag = flag;
    broadcast(group_, writable_bytes_of(news_), 0);
    if (news_.status == HALYARD_OK) return news_.flag;
    completes_without_failure([&] { barrier(group_); });  // or the first to exit could take the message with it
    throw Error(news_.status, news_.message.data());
  }

 private:
  Group& group_;
  struct {
    halyard_status status = HALYARD_OK;
    int flag = 0;
    std::array<char, 504> message{};
  } news_;
};

// Returns the header, if the file has all the values of an array like `wanted`.
NpyHeader checked_header(const Fd& file, const NpyHeader& wanted, bool knows_sign, size_t bytes, const Field& field) {
  const size_t size = archive::size_of(file);
  Bytes start(std::min(size, NpyHeader::kMostBytes));
  archive::read_at(file, 0, start);
  NpyHeader found = NpyHeader::parse(start);
  const bool may_be_unsigned = !knows_sign && wanted.type.kind == 'i' && found.type.kind == 'u';
  if (found.type.bytes != wanted.type.bytes || (found.type.kind != wanted.type.kind && !may_be_unsigned))
    fail(HALYARD_INVALID_ARGUMENT, "holds {}, and {} is of {}; values are never converted, so save array.astype('{}')",
         found.type.name(), field.label(), wanted.type.name(), wanted.type.name());
  if (field.components() == 1 && found.shape.size() == wanted.shape.size() + 1 && found.shape.back() == 1)
    found.shape.pop_back();
  if (found.shape != wanted.shape)
    fail(HALYARD_INVALID_ARGUMENT, "has the shape {}, and {} needs {}", found.shape_text(), field.label(),
         wanted.shape_text());
  if (size - found.bytes < bytes)
    fail(HALYARD_INVALID_ARGUMENT, "is truncated: it has {} of its {} bytes", size, found.bytes + bytes);
  return found;
}

// A complex number is two numbers.
void swap_bytes(ByteSpan values, ValueType type) {
  const auto swap = [&](auto word, auto reversed) {
    for (size_t at = 0; at < values.size(); at += sizeof word) {
      std::memcpy(&word, &values[at], sizeof word);
      word = reversed(word);
      std::memcpy(&values[at], &word, sizeof word);
    }
  };
  const int bytes = type.kind == 'c' ? type.bytes / 2 : type.bytes;
  if (bytes == 2) swap(uint16_t{}, [](uint16_t word) { return __builtin_bswap16(word); });
  if (bytes == 4) swap(uint32_t{}, [](uint32_t word) { return __builtin_bswap32(word); });
  if (bytes == 8) swap(uint64_t{}, [](uint64_t word) { return __builtin_bswap64(word); });
}

ValueType type_of(const Field& field, const char* code) {
  const ValueType plain = ValueType::of_field(field.type());
  const std::optional<ValueType> type = code ? ValueType::parse(code) : plain;
  if (!type || type->bytes != plain.bytes) fail(HALYARD_INVALID_ARGUMENT, "{} cannot hold '{}'", field.label(), code);
  return *type;
}

}  // namespace

// Carries cells between the root and the others, one way. The sender packs a piece in its arena and says where, and the
// receiver gets it and says so. Nobody writes to another's memory, so a failure leaves no late write to guard against.
class WholeField::Conveyor {
 public:
  Conveyor(const WholeField& field, AbortCheck abort_check, bool is_gather, Member root, AxisOrder order,
           int64_t cell_bytes)
      : field_(field),
        members_(field.group_.members()),
        control_(field.group_.agent(), members_, mix(field.group_.state().id(), field.group_.channels().rounds(), root),
                 abort_check, Activity::kCollective),
        is_gather_(is_gather),
        root_(root),
        order_(order),
        cell_bytes_(cell_bytes),
        piece_cells_(std::clamp<int64_t>(kPieceBytes / cell_bytes, 1, field.whole_.count())) {
    const bool is_root = members_.self() == root;
    for (Member member = 0; member < members_.size(); ++member) {
      if (!is_root && member != members_.self()) continue;
      const Decomposition& cut = field.grid_.decomposition();
      blocks_.emplace_back(member, cut.block_at(cut.place_of(member)));
      if (member == members_.self()) own_ = {blocks_.back().second.low, field.field_.layout_of({})};
    }
    control_.connect(is_root ? members_.ranks() : members_.ranks().subspan(root, 1));
    if (is_root == is_gather) scratch_.resize(piece_cells_ * cell_bytes);
    if (is_root != is_gather) slots_ = field.grid_.room(kPiecesInFlight * piece_cells_ * cell_bytes);
  }

  // Moves the cells of `region`, which the root has as the dense array `whole`. They begin `skip` bytes into each cell.
  void move(const CellBox& region, std::byte* whole, int64_t skip = 0) {
    const PlacedLayout dense = PlacedLayout::dense(region, cell_bytes_, order_);
    std::byte* const array = field_.array_ + skip;
    const bool is_root = members_.self() == root_;
    for (const auto& [member, block] : blocks_) {
      const Rank peer = members_.rank_of(is_root ? member : root_);
      for_each_slab(block.overlap(region), order_, piece_cells_, [&, is_own = member == root_](const CellBox& piece) {
        if (is_own && is_gather_) return copy_cells(whole, dense, array, own_, piece, cell_bytes_, order_);
        if (is_own) return copy_cells(array, own_, whole, dense, piece, cell_bytes_, order_);
        if (is_root == is_gather_) return receive(peer, piece, is_root ? whole : array, is_root ? dense : own_);
        send(peer, piece, is_root ? whole : array, is_root ? dense : own_);
      });
    }
  }

  void await_receipts(size_t but) {
    for (; readers_.size() > but; readers_.pop_front()) control_.receive_value<char>(readers_.front());
  }

  void give_up() const {
    if (!readers_.empty()) field_.grid_.leave_room_to({readers_.begin(), readers_.end()});
  }

 private:
  void send(Rank to, const CellBox& piece, const std::byte* array, const PlacedLayout& layout) {
    await_receipts(kPiecesInFlight - 1);
    std::byte* const slot = slots_ + sent_++ % kPiecesInFlight * piece_cells_ * cell_bytes_;
    copy_cells(slot, PlacedLayout::dense(piece, cell_bytes_, order_), array, layout, piece, cell_bytes_, order_);
    control_.send_value(readers_.emplace_back(to), field_.group_.arena().address_of(slot));
  }

  void receive(Rank from, const CellBox& piece, std::byte* array, const PlacedLayout& layout) {
    field_.group_.read_from(from, control_.receive_value<Address>(from),
                            ByteSpan(scratch_).first(piece.count() * cell_bytes_));
    control_.send_value(from, char{});
    copy_cells(array, layout, scratch_.data(), PlacedLayout::dense(piece, cell_bytes_, order_), piece, cell_bytes_,
               order_);
  }

  const WholeField& field_;
  const Members& members_;
  ControlExchange control_;
  const bool is_gather_;
  const Member root_;
  const AxisOrder order_;
  const int64_t cell_bytes_;
  const int64_t piece_cells_;
  std::vector<std::pair<Member, CellBox>> blocks_;  // the root has them all
  PlacedLayout own_;
  Bytes scratch_;
  std::byte* slots_ = nullptr;
  size_t sent_ = 0;
  std::deque<Rank> readers_;  // of the slots that are in use, the oldest first
};

WholeField::WholeField(const Grid& grid, int field, void* array, const char* type)
    : grid_(grid),
      group_(grid.group()),
      field_(grid.field(field)),
      array_(array ? static_cast<std::byte*>(array) : field_.data()),
      knows_sign_(type != nullptr),
      type_(type_of(field_, type)),
      whole_{{}, grid.decomposition().cells()} {}

// The grid need not be committed, so nothing else has compared the members' blocks.
void WholeField::agree(CollectiveCall::Kind kind, Member root, int order) const {
  const Decomposition& cut = grid_.decomposition();
  uint64_t form = mix(field_.type(), field_.components(), order, digest(std::as_bytes(cut.members())));
  for (int axis = 0; axis < kAxes; ++axis) form = mix(form, digest(std::as_bytes(cut.cuts(axis))));
  group_.agree({kind, {static_cast<uint64_t>(&field_ - grid_.fields().data()), static_cast<uint64_t>(root), form}});
}

void WholeField::convey(bool is_gather, Member root, AxisOrder order, int64_t cell_bytes,
                        FunctionRef<void(Conveyor&)> work) const {
  group_.collectively([&](AbortCheck abort_check) {
    Conveyor conveyor(*this, abort_check, is_gather, root, order, cell_bytes);
    try {
      work(conveyor);
      conveyor.await_receipts(0);
    } catch (...) {
      conveyor.give_up();
      throw;
    }
  });
}

void WholeField::scatter(const std::byte* whole, halyard_order order, Member root) const {
  agree(CollectiveCall::kScatter, root, order);
  convey(false, root, axis_order_of(order == HALYARD_ORDER_FORTRAN, grid_.decomposition().dimensions()),
         field_.cell_bytes(), [&](Conveyor& conveyor) { conveyor.move(whole_, const_cast<std::byte*>(whole)); });
}

void WholeField::gather(std::byte* whole, halyard_order order, Member root) const {
  agree(CollectiveCall::kGather, root, order);
  convey(true, root, axis_order_of(order == HALYARD_ORDER_FORTRAN, grid_.decomposition().dimensions()),
         field_.cell_bytes(), [&](Conveyor& conveyor) { conveyor.move(whole_, whole); });
}

void WholeField::read_npy(const char* path) const {
  agree(CollectiveCall::kReadNpy, 0, 0);
  const int dimensions = grid_.decomposition().dimensions();
  NpyHeader header = NpyHeader::of_field(type_, whole_.high, dimensions, field_.components(), false);
  FileWork work(group_);
  Fd file;
  const auto reading = [&](FunctionRef<void()> read) {
    work.attempt([&] {
      try {
        read();
      } catch (const Error& error) {
        fail(error.status(), "{} {}", path, error.what());
      } catch (const std::system_error& error) {
        fail(HALYARD_NO_RESOURCES, "cannot read {}: {}", path, error.code().message());
      }
    });
  };
  reading([&] {
    require_success((file = Fd(open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK))).get());
    if (!std::filesystem::is_regular_file(path)) fail(HALYARD_INVALID_ARGUMENT, "is not a plain file");
    header = checked_header(file, header, knows_sign_, bytes(), field_);
  });
  const bool is_fortran_order = work.share(header.is_fortran_order);

  // In Fortran order the last axis is the slowest, so each component comes as a field of its own.
  const int64_t cell_bytes = is_fortran_order ? type_.bytes : field_.cell_bytes();
  const AxisOrder order = axis_order_of(is_fortran_order, dimensions);
  convey(false, 0, order, cell_bytes, [&](Conveyor& conveyor) {
    Bytes slab;
    size_t offset = header.bytes;
    for (int64_t skip = 0; skip < field_.cell_bytes(); skip += cell_bytes)
      for_each_slab(whole_, order, kSlabBytes / cell_bytes, [&](const CellBox& box) {
        if (file) slab.resize(box.count() * cell_bytes);
        reading([&] {
          if (!archive::read_at(file, std::exchange(offset, offset + slab.size()), slab))
            fail(HALYARD_INVALID_ARGUMENT, "was truncated while it was read");
          if (header.type.is_big_endian != type_.is_big_endian) swap_bytes(slab, type_);
        });
        conveyor.move(box, slab.data(), skip);
      });
  });
  work.share();
}

void WholeField::write_npy(const char* path, void (*watch)(const char* path, FunctionRef<void()> replace)) const {
  const Decomposition& cut = grid_.decomposition();
  agree(CollectiveCall::kWriteNpy, 0, cut.order());
  const NpyHeader header = NpyHeader::of_field(type_, whole_.high, cut.dimensions(), field_.components(),
                                               cut.order() == HALYARD_ORDER_FORTRAN);
  FileWork work(group_);
  std::optional<NewFile> file;
  work.attempt([&] {
    archive::require_plain_file_or_none(path);
    const std::string text = header.encode();
    file.emplace(path, text.size() + bytes()).append(std::as_bytes(std::span(text)));
  });
  work.share();

  const AxisOrder order = axis_order_of(header.is_fortran_order, cut.dimensions());
  convey(true, 0, order, field_.cell_bytes(), [&](Conveyor& conveyor) {
    Bytes slab;
    for_each_slab(whole_, order, kSlabBytes / field_.cell_bytes(), [&](const CellBox& box) {
      if (file) slab.resize(box.count() * field_.cell_bytes());
      conveyor.move(box, slab.data());
      work.attempt([&] { file.value().append(slab); });
    });
  });
  work.attempt([&] { watch(path, [&] { file.value().commit(); }); });
  work.share();
}

}  // namespace halyard
