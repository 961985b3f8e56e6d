// A model as bare 32-bit floats, with no headers.
#include <endian.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>
#include <cstring>
#include <memory>

#include "descriptor.h"
#include "errors.h"
#include "model_file.h"

namespace seismic {
namespace {

// The size that --size gives, or one section of it if that is all that the file holds.
Point size_of(const ModelOptions& options, size_t bytes) {
  if (!options.size_given) fail("{} is read as raw floats, so it needs --size XxYxZ", options.path);
  const Point volume = options.size, section{volume[0], 1, volume[2]};
  const auto bytes_of = [](Point size) { return Box{{}, size}.cells() * sizeof(float); };
  if (bytes == bytes_of(volume)) return volume;
  if (bytes == bytes_of(section)) return section;
  fail("{} has {} bytes, but {} raw floats take {}, and a 2-D section of them takes {}", options.path, bytes,
       fmt::join(volume, "x"), bytes_of(volume), bytes_of(section));
}

std::array<size_t, 3> strides_of(const std::string& order, Point size) {
  if (!std::ranges::is_permutation(order, std::string_view("xyz")))
    fail("--raw-order {} is not an order of the letters x, y and z", order);
  std::array<size_t, 3> strides{};
  size_t stride = 1;
  for (const char letter : order) {
    strides[letter - 'x'] = stride;
    stride *= size[letter - 'x'];
  }
  return strides;
}

}  // namespace

StoredModel open_raw_model(const ModelOptions& options) {
  const Descriptor file(open(options.path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) fail("cannot open {}: {}", options.path, std::strerror(errno));
  const size_t bytes = status.st_size;
  const Point size = size_of(options, bytes);
  const auto strides = strides_of(options.raw_order, size);

  void* mapping = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (mapping == MAP_FAILED) fail("cannot read {}: {}", options.path, std::strerror(errno));
  const std::shared_ptr<uint32_t[]> words(static_cast<uint32_t*>(mapping), [bytes](void* at) { munmap(at, bytes); });
  const bool big_endian = options.format == "raw-big-endian";
  const auto column = [=](int x, int y) {
    std::vector<float> values(size[2]);
    for (int z = 0; z < size[2]; ++z) {
      const uint32_t word = words.get()[x * strides[0] + y * strides[1] + z * strides[2]];
      values[z] = std::bit_cast<float>(big_endian ? be32toh(word) : le32toh(word));
    }
    return values;
  };
  return {.size = size, .column = column};
}

}  // namespace seismic
