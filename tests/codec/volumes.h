// Two time levels of an array for the codec's tests, made of the strips of streams.h.
#pragma once

#include "codec/streams.h"
#include "codec/volume.h"

namespace halyard::codec::test {

struct Levels {
  // The second level is the first with other last bits, and so is best predicted from it.
  Levels(const VolumeShape& its_shape, Kind kind) : shape(its_shape) {
    const size_t value = size_of(shape.element), row = shape.cells[2] * shape.values_in_cell * value;
    for (size_t plane = 0; plane < shape.cells[0]; ++plane) {
      const Bytes strip = make_strip({shape.element, shape.cells[1] * row}, kind, static_cast<int>(plane));
      arrays[0].insert(arrays[0].end(), strip.begin(), strip.end());
    }
    arrays[1] = arrays[0];
    uint64_t seed = 1;
    for (size_t at = 0; at < arrays[1].size() && kind != Kind::kZeros; at += value)
      arrays[1][at] ^= std::byte(split_mix(seed) % 4);
    for (size_t level = 0; level < 2; ++level)
      for (size_t at = 0; at < arrays[level].size(); at += row) rows[level].emplace_back(&arrays[level][at], row);
  }
  Levels(const Levels&) = delete;

  Bytes encode(const Kernels& kernels, FunctionRef<void()> between) const {
    Bytes coded(4 * arrays[0].size() + 64 * kKiB);
    ByteSpan room = coded;
    const ReferenceVolume first = encode_volume(
                                      shape, rows[0], {}, room, [] {}, kernels)
                                      .value();
    between();
    encode_volume(
        shape, rows[1], {&first, 1}, room, [] {}, kernels)
        .value();
    coded.resize(coded.size() - room.size());
    return coded;
  }

  bool decode(ByteView& coded, const Kernels& kernels) {
    for (Bytes& array : arrays) std::ranges::fill(array, std::byte{7});
    const ReferenceVolume first{rows[0], {}};
    return decode_volume(
               shape, rows[0], {}, coded, [] {}, kernels) &&
           decode_volume(
               shape, rows[1], {&first, 1}, coded, [] {}, kernels);
  }

  VolumeShape shape;
  std::array<Bytes, 2> arrays;
  std::array<std::vector<ByteSpan>, 2> rows;
};

}  // namespace halyard::codec::test
