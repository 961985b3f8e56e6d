#include "picture.h"

#include <endian.h>
#include <png.h>
#include <zlib.h>

#include <cmath>

#include "errors.h"
#include "output_file.h"

namespace seismic {
namespace {

constexpr int kHeight = 360, kGatherWidth = 360, kMargin = 8;

using Colour = std::array<uint8_t, 3>;
constexpr Colour kWhite{255, 255, 255}, kRock{196, 182, 160}, kSea{240, 246, 250};
constexpr Colour kRed{178, 24, 43}, kBlue{24, 82, 160}, kBlack{0, 0, 0};

Colour blend(Colour from, Colour to, float amount) {
  for (int i = 0; i < 3; ++i) from[i] = std::lerp(from[i], to[i], std::clamp(amount, 0.f, 1.f));
  return from;
}

// Columns of samples, which can be read between the samples too.
struct Panel {
  std::vector<float> samples;
  int columns;

  // `across` and `down` go from 0 to 1.
  float at(float across, float down) const {
    const int rows = samples.size() / columns;
    const float x = across * (columns - 1), y = down * (rows - 1);
    const auto in_column = [&](int column) {
      const float* values = &samples[size_t{1} * std::min(column, columns - 1) * rows];
      return std::lerp(values[static_cast<int>(y)], values[std::min<int>(y + 1, rows - 1)], y - std::floor(y));
    };
    return std::lerp(in_column(x), in_column(x + 1), x - std::floor(x));
  }

  // Lets the strongest few samples saturate, so that the echoes can be seen beside the direct wave.
  void normalise() {
    std::vector<float> sizes = samples;
    for (float& size : sizes) size = std::abs(size);
    const auto clip = sizes.begin() + sizes.size() * 92 / 100;
    std::ranges::nth_element(sizes, clip);
    const float scale = std::max({*clip, std::ranges::max(sizes) / 1000, 1e-20f});
    for (float& sample : samples) sample /= scale;
  }
};

Colour with_wave(Colour ground, float pressure) {
  return blend(ground, pressure > 0 ? kRed : kBlue, std::tanh(std::abs(pressure)));
}

std::string big_endian(uint32_t value) {
  value = htobe32(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// libpng's simplified interface writes no text, so the chunk that names the maker is inserted after the image header.
std::string encode_png(const std::vector<Colour>& pixels, png_uint_32 width) {
  constexpr size_t kSignatureAndHeaderBytes = 33;
  png_image image{.version = PNG_IMAGE_VERSION, .width = width, .height = kHeight, .format = PNG_FORMAT_RGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string bytes(size, '\0');
  if (!png_image_write_to_memory(&image, bytes.data(), &size, 0, pixels.data(), 0, nullptr))
    fail("cannot encode the picture: {}", image.message);
  bytes.resize(size);

  const std::string type = "tEXt", text = fmt::format("Software{}{}", '\0', kMaker), chunk = type + text;
  const uint32_t crc = crc32(0, reinterpret_cast<const Bytef*>(chunk.data()), chunk.size());
  return bytes.insert(kSignatureAndHeaderBytes, big_endian(text.size()) + chunk + big_endian(crc));
}

}  // namespace

std::string encode_picture(const Survey& survey, int shot, const Recording& recording) {
  const Point size = survey.model.size, source = survey.sources[shot];
  Panel speeds{{}, size[0]}, wave{recording.snapshot, size[0]},
      gather{recording.traces, static_cast<int>(survey.receivers.size())};
  for (int x = 0; x < size[0]; ++x)
    std::ranges::copy(survey.model.column(x, source[1]), std::back_inserter(speeds.samples));
  const auto [slowest, fastest] = std::ranges::minmax(speeds.samples);
  // Later echoes have spread further.
  for (size_t i = 0; i < gather.samples.size(); ++i) gather.samples[i] *= i % survey.steps;
  wave.normalise();
  gather.normalise();

  const int section_width = std::clamp<double>(
      kHeight * size[0] * survey.model.spacing[0] / (size[2] * survey.model.spacing[2]), kHeight / 2.0, 4 * kHeight);
  const int width = section_width + kMargin + kGatherWidth;
  std::vector<Colour> pixels;
  for (int y = 0; y < kHeight; ++y) {
    const float down = (y + 0.5f) / kHeight;
    for (int x = 0; x < section_width; ++x) {
      const float across = (x + 0.5f) / section_width;
      const Colour ground = blend(kSea, kRock, (speeds.at(across, down) - slowest) / (fastest - slowest + 1));
      const float to_source =
          std::hypot(x - (source[0] + 0.5f) * section_width / size[0], y - (source[2] + 0.5f) * kHeight / size[2]);
      pixels.push_back(blend(with_wave(ground, wave.at(across, down)), kBlack, 5 - to_source));
    }
    pixels.insert(pixels.end(), kMargin, kWhite);
    for (int x = 0; x < kGatherWidth; ++x)
      pixels.push_back(with_wave(kSea, gather.at((x + 0.5f) / kGatherWidth, down)));
  }

  return encode_png(pixels, width);
}

}  // namespace seismic
