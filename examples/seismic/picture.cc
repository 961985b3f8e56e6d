#include "picture.h"

#include "canvas.h"
#include "options.h"

namespace seismic {
namespace {

constexpr int kHeight = 360, kGatherWidth = 360, kMargin = 8;

constexpr Colour kWhite{255, 255, 255}, kRock{196, 182, 160}, kSea{240, 246, 250};
constexpr Colour kRed{178, 24, 43}, kBlue{24, 82, 160}, kBlack{0, 0, 0};

Colour with_wave(Colour ground, float pressure) {
  return blend(ground, pressure > 0 ? kRed : kBlue, std::tanh(std::abs(pressure)));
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
  wave.normalise(92);
  gather.normalise(92);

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

  return encode_png(kMaker, pixels, width);
}

}  // namespace seismic
