#include "model_file.h"

#include <xxhash.h>

#include <cmath>
#include <filesystem>

#include "errors.h"

namespace seismic {
namespace {

// In m/s. No medium lies outside these, so a value that does is in another unit, or is not a speed at all.
constexpr float kSlowestMedium = 100, kFastestMedium = 20000;
// In m/s. The crust has no faster rock. A model in ft/s usually has larger values, so they need an explicit unit.
constexpr float kFastestCrust = 9000;

bool is_raw(const ModelOptions& options) {
  if (!options.format.empty()) return options.format != "segy";
  const std::string extension = std::filesystem::path(options.path).extension();
  return extension == ".bin" || extension == ".raw" || extension == ".f32";
}

// The ranges of m/s and km/s do not overlap, so one sample tells them apart.
std::string choose_unit(const ModelOptions& options, const StoredModel& stored) {
  if (!options.speed_unit.empty()) return options.speed_unit;
  if (stored.in_feet) return "ft/s";
  return stored.column(0, 0).front() <= kFastestMedium / 1000 ? "km/s" : "m/s";
}

Metres choose_spacing(const ModelOptions& options, const StoredModel& stored, std::vector<std::string>& warnings) {
  Metres spacing = options.spacing;
  for (int axis = 0; axis < 3; ++axis)
    if (spacing[axis] == 0) spacing[axis] = stored.spacing[axis];
  if (spacing[0] == 0) {
    spacing[0] = kDefaultSpacing;
    warnings.push_back(fmt::format("{} does not say how far apart its columns are, so {:g} m is assumed; use --spacing",
                                   options.path, kDefaultSpacing));
  }
  if (spacing[1] == 0 && stored.size[1] > 1 && stored.spacing[0] > 0 && options.spacing[0] == 0)
    warnings.push_back(fmt::format("{} does not say how far apart its lines are, so {:g} m is assumed; use --spacing",
                                   options.path, spacing[0]));
  if (spacing[2] == 0 && !is_raw(options))
    warnings.push_back(fmt::format("{} gives no sample interval, so {:g} m is assumed, as along x; use --depth-spacing",
                                   options.path, spacing[0]));
  for (double& other : spacing)
    if (other == 0) other = spacing[0];
  return spacing;
}

}  // namespace

Model read_model(const ModelOptions& options, std::vector<std::string>& warnings) {
  const StoredModel stored = is_raw(options) ? open_raw_model(options) : open_segy_model(options);
  if (!stored.is_level)
    warnings.push_back(fmt::format("the traces of {} begin at different depths, but are taken as level", options.path));
  const std::string unit = choose_unit(options, stored);
  const double scale = unit == "km/s" ? 1000 : unit == "ft/s" ? kMetresPerFoot : 1;

  Model model{.size = stored.size, .spacing = choose_spacing(options, stored, warnings), .slowest = INFINITY};
  model.frame = stored.frame;
  model.top = stored.top;
  if (stored.size[1] == 1) model.size[1] = options.size[1];
  model.read = [stored, scale, unit, path = options.path](Point top, std::span<float> speeds) {
    const int x = top[0], y = top[1] % stored.size[1];
    std::copy_n(stored.column(x, y).begin() + top[2], speeds.size(), speeds.begin());
    for (float& speed : speeds) {
      if (!(speed * scale >= kSlowestMedium && speed * scale <= kFastestMedium))
        fail("{} holds {:g} in column {},{}, which is no speed of sound in {}; check its format and --speed-unit", path,
             speed, x, y, unit);
      speed = static_cast<float>(speed * scale);
    }
  };

  Box{{}, stored.size}.for_each_column([&](Point top) {
    const std::vector<float> speeds = model.column(top[0], top[1]);
    const auto [slowest, fastest] = std::ranges::minmax(speeds);
    model.slowest = std::min(model.slowest, slowest);
    model.fastest = std::max(model.fastest, fastest);
    model.digest = XXH3_64bits_withSeed(speeds.data(), speeds.size() * sizeof(float), model.digest);
  });
  if (options.speed_unit.empty() && model.fastest > kFastestCrust)
    fail("{} reaches {:g} m/s, which is faster than any rock; give --speed-unit ft/s, or --speed-unit {} to insist",
         options.path, model.fastest, unit);
  return model;
}

}  // namespace seismic
