#include "canvas.h"

#include <endian.h>
#include <png.h>
#include <zlib.h>

#include "errors.h"

namespace seismic {
namespace {

std::string big_endian(uint32_t value) {
  value = htobe32(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

// libpng's simplified interface writes no text, so the chunk that names the maker is inserted after the image header.
std::string encode_png(const Maker& maker, const std::vector<Colour>& pixels, uint32_t width) {
  constexpr size_t kSignatureAndHeaderBytes = 33;
  const uint32_t height = pixels.size() / width;
  png_image image{.version = PNG_IMAGE_VERSION, .width = width, .height = height, .format = PNG_FORMAT_RGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string bytes(size, '\0');
  if (!png_image_write_to_memory(&image, bytes.data(), &size, 0, pixels.data(), 0, nullptr))
    fail("cannot encode the picture: {}", image.message);
  bytes.resize(size);

  const std::string type = "tEXt", text = fmt::format("Software{}{}", '\0', maker.in_ascii), chunk = type + text;
  const uint32_t crc = crc32(0, reinterpret_cast<const Bytef*>(chunk.data()), chunk.size());
  return bytes.insert(kSignatureAndHeaderBytes, big_endian(text.size()) + chunk + big_endian(crc));
}

}  // namespace seismic
