// Reading a model from a file. A file whose meaning is in doubt is refused, with the option that settles it.
#pragma once

#include <optional>
#include <string>

#include "model.h"

namespace seismic {

// What the command line says about the file. Whatever it gives overrides the file's own headers.
struct ModelOptions {
  std::string path;
  std::string format;      // "segy", "raw" or "raw-big-endian"; if empty, the file's extension decides
  std::string speed_unit;  // "m/s", "km/s" or "ft/s"
  Point size{};            // of a raw file; its y is also the width of a 2-D section
  bool size_given = false;
  Metres spacing{};  // zero where it was not given

  std::string raw_order = "zxy";  // the axes, from the one that varies fastest in the file

  std::optional<int> inline_byte;  // counted from 1, as the SEG-Y standard does
  std::optional<int> crossline_byte;
  bool section = false;  // the traces are one 2-D line in the file's order, whatever their headers say
};

// A file's contents, before its units are applied. A 2-D section has one cell along y.
struct StoredModel {
  Point size{};
  Metres spacing{};  // zero where the file does not say
  bool in_feet = false;
  bool is_level = true;  // the columns begin at one depth
  double top = 0;        // that depth, in metres
  MapFrame frame;
  std::function<std::vector<float>(int x, int y)> column;
};

StoredModel open_segy_model(const ModelOptions& options);
StoredModel open_raw_model(const ModelOptions& options);

// Checks every sample. Assumptions that the user should know of are appended to `warnings`.
Model read_model(const ModelOptions& options, std::vector<std::string>& warnings);

}  // namespace seismic
