#include "model_options.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

namespace seismic {

CLI::Validator positive() { return CLI::Range(1e-6, 1e6).description(""); }

void add_model_options(CLI::App& app, ModelArguments& given) {
  ModelOptions& file = given.file;
  app.option_defaults()->group("The model");
  auto* model = app.add_option("--model", file.path, "Read the speeds from this file: SEG-Y, or raw 32-bit floats");
  app.add_option("--uniform", given.uniform_speed, "Use this speed, in m/s, everywhere")
      ->check(positive())
      ->excludes(model);
  auto* size = app.add_option("--size", given.size, "Cells along x, y and depth, where a file does not say");
  size->delimiter('x')
      ->expected(3)
      ->check(CLI::Range(1, 20000))
      ->option_text(fmt::format("XxYxZ={}", fmt::join(given.size, "x")));
  size->each([&file](const std::string&) { file.size_given = true; });
  auto* spacing = app.add_option("--spacing", given.spacing, "Metres between columns; by default the file's, or 10");
  spacing->delimiter('x')->expected(1, 2)->check(positive())->option_text("X[xY]");
  app.add_option("--depth-spacing", file.spacing[2], "Metres between depths; by default the file's, or as along x")
      ->check(positive());

  app.option_defaults()->group("The model's file");
  const auto add = [&](const char* name, auto& value, const char* text, const char* help) {
    return app.add_option(name, value, help)->needs(model)->option_text(text);
  };
  add("--model-format", file.format, "FORMAT", "segy, raw or raw-big-endian; raw for .bin, .raw and .f32")
      ->check(CLI::IsMember({"segy", "raw", "raw-big-endian"}));
  add("--speed-unit", file.speed_unit, "UNIT", "m/s, km/s or ft/s; by default the file's")
      ->check(CLI::IsMember({"m/s", "km/s", "ft/s"}));
  add("--raw-order", file.raw_order, "AXES=zxy", "A raw file's axes, the fastest first");
  add("--inline-byte", file.inline_byte, "BYTE=189", "Where a trace header has its inline number")
      ->check(CLI::Range(1, 237));
  add("--crossline-byte", file.crossline_byte, "BYTE=193", "Where a trace header has its crossline number")
      ->check(CLI::Range(1, 237));
  // Reads a 2-D line whose headers look like a volume's, in the file's order; that gain has no figure. Off because a
  // volume that is read as a line gives a wrong answer in silence. Turn it on when a file that you know to be one line
  // is refused. See journal/seismic-files.md.
  app.add_flag("--section", file.section, "The traces are one 2-D line, whatever their headers say")->needs(model);
}

Model make_model(ModelArguments& given, std::vector<std::string>& warnings) {
  ModelOptions& file = given.file;
  std::ranges::copy(given.size, file.size.begin());
  if (!given.spacing.empty()) file.spacing = {given.spacing.front(), given.spacing.back(), file.spacing[2]};
  if (!file.path.empty()) return read_model(file, warnings);

  Metres spacing = file.spacing;
  for (double& length : spacing)
    if (length == 0) length = given.spacing.empty() ? kDefaultSpacing : spacing[0];
  return given.uniform_speed > 0 ? uniform_model(file.size, spacing, given.uniform_speed)
                                 : layered_model(file.size, spacing);
}

}  // namespace seismic
