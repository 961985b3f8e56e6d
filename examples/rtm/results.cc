#include "results.h"

#include <xxhash.h>

#include "canvas.h"
#include "errors.h"
#include "segy_writer.h"

namespace seismic {
namespace {

// Where the two waves travel the same way, they leave a broad haze. Minus the Laplacian removes it, and leaves each
// reflector's peak in its place.
std::vector<float> without_haze(const Model& model, const std::vector<float>& stack) {
  const Box box{{}, model.size};
  std::vector<float> image(stack.size());
  box.for_each_column([&](Point cell) {
    for (; cell[2] < model.size[2]; ++cell[2])
      for (int axis = 0; axis < 3; ++axis) {
        Point before = cell, after = cell;
        if (--before[axis] < 0 || ++after[axis] == model.size[axis]) continue;
        const float bend = 2 * stack[box.index(cell)] - stack[box.index(before)] - stack[box.index(after)];
        image[box.index(cell)] += bend / (model.spacing[axis] * model.spacing[axis]);
      }
  });
  return image;
}

// The vertical section along the middle of the model: its speeds above, and the image below.
std::string encode_picture(const Model& model, const std::vector<float>& image) {
  constexpr int kWidth = 750, kMargin = 8;
  constexpr Colour kWhite{255, 255, 255}, kBlack{0, 0, 0}, kSlow{232, 242, 250}, kFast{150, 118, 70};
  const auto [length, width, depth] = model.size;
  Panel speeds{{}, length}, section{{}, length};
  for (int x = 0; x < length; ++x) {
    std::ranges::copy(model.column(x, width / 2), std::back_inserter(speeds.samples));
    for (int z = 0; z < depth; ++z)  // deeper echoes have spread further
      section.samples.push_back(image[Box{{}, model.size}.index({x, width / 2, z})] * z * z);
  }
  section.normalise(99);

  const int height =
      std::clamp<double>(kWidth * (depth * model.spacing[2]) / (length * model.spacing[0]), kWidth / 5.0, kWidth);
  std::vector<Colour> pixels((2 * height + kMargin) * kWidth, kWhite);
  for (int y = 0; y < height; ++y)
    for (int x = 0; x < kWidth; ++x) {
      const float across = (x + 0.5f) / kWidth, down = (y + 0.5f) / height;
      pixels[y * kWidth + x] =
          blend(kSlow, kFast, (speeds.at(across, down) - model.slowest) / (model.fastest - model.slowest + 1));
      pixels[(height + kMargin + y) * kWidth + x] = blend(kWhite, kBlack, 0.35f + 0.65f * section.at(across, down));
    }
  return encode_png(kMaker, pixels, kWidth);
}

// In millimetres, or in whole metres if that is too many for the field. It is 0 if neither can state it.
long depth_interval(const Model& model) {
  const long millimetres = std::lround(model.spacing[2] * 1000);
  if (millimetres <= kMostIn16Bits) return millimetres;
  return millimetres % 1000 == 0 && millimetres <= 100'000 ? millimetres / 1000 : 0;
}

// The finest of centimetres, decimetres and metres in which every coordinate fits its 32 bits, or 0 if none does.
int units_per_metre(const Model& model) {
  double farthest = 0;
  for (const int x : {0, model.size[0]})
    for (const int y : {0, model.size[1]}) {
      const Place corner = model.frame.to_map({x * model.spacing[0], y * model.spacing[1]});
      farthest = std::max({farthest, std::abs(corner.real()), std::abs(corner.imag())});
    }
  int units = 100;
  while (farthest * units > INT32_MAX) units /= 10;
  return units;
}

std::string encode_volume(const Model& model, const std::vector<float>& image) {
  const int units = units_per_metre(model);
  const std::string text = fmt::format(
      "{:<80}{:<3120}", kMaker.first_line(),
      fmt::format("C 2 DOMAIN: DEPTH. SAMPLES ARE {:g} M APART. A RISE IN SPEED IS POSITIVE.", model.spacing[2]));
  return encode_segy(text, {}, model.size[2], depth_interval(model), image, [&](int trace) {
    const int x = trace / model.size[1], y = trace % model.size[1];
    const Place place = model.frame.to_map({x * model.spacing[0], y * model.spacing[1]});
    return SegyFields{{SEGY_TR_ENSEMBLE, trace + 1},
                      {SEGY_TR_TRACE_ID, 1},
                      {SEGY_TR_DELAY_REC_TIME, std::lround(model.top)},
                      {SEGY_TR_SOURCE_GROUP_SCALAR, -units},
                      {SEGY_TR_CDP_X, std::lround(place.real() * units)},
                      {SEGY_TR_CDP_Y, std::lround(place.imag() * units)},
                      {SEGY_TR_INLINE, y + 1},
                      {SEGY_TR_CROSSLINE, x + 1}};
  });
}

}  // namespace

void check_results(const Options& options, const Survey& survey) {
  if (same_file(options.image_file, options.segy_file)) fail("--image and --segy both name {}", options.image_file);
  std::vector<std::string> inputs = options.traces_files;
  inputs.push_back(options.model.file.path);
  for (const std::string& output : {options.image_file, options.segy_file}) {
    if (output.empty()) continue;
    for (const std::string& input : inputs)
      if (same_file(output, input)) fail("writing {} would destroy the input {}", output, input);
    if (std::filesystem::is_fifo(output))
      fail("{} is a pipe, and a restart may write the image twice; name a file", output);
    check_output(kMaker, output, options.overwrite);
  }
  if (!options.segy_file.empty() && (depth_interval(survey.model) == 0 || survey.model.size[2] > kMostIn16Bits))
    fail("SEG-Y cannot state {} depths that are {:g} m apart", survey.model.size[2], survey.model.spacing[2]);
  if (!options.segy_file.empty() && std::abs(survey.model.top) > kMostIn16Bits)
    fail("SEG-Y cannot state a first depth of {:g} m; check the model's bytes 109 and 215", survey.model.top);
  if (!options.segy_file.empty() && units_per_metre(survey.model) == 0)
    fail("SEG-Y cannot state the model's map coordinates; check their scalar (byte 71)");
}

void write_results(const Options& options, const Survey& survey, const std::vector<float>& stack) {
  const std::vector<float> image = without_haze(survey.model, stack);
  if (!std::ranges::all_of(image, [](float value) { return std::isfinite(value); }))
    fail("the image has overflowed; scale the traces down");
  if (std::ranges::count(image, 0.f) == std::ssize(image))
    fmt::print(stderr, "halyard-rtm: warning: the image is blank; the traces have nothing after the direct wave\n");
  const auto write = [&](const std::string& name, auto encode) {
    if (name.empty()) return;
    write_output(kMaker, name, encode(survey.model, image), options.overwrite, false);
    fmt::print("wrote {}\n", name);
  };
  write(options.image_file, encode_picture);
  write(options.segy_file, encode_volume);
  fmt::print("checksum {:016x}\n", XXH3_64bits(image.data(), image.size() * sizeof(float)));
}

}  // namespace seismic
