#include "positions.h"

#include <cmath>
#include <cstring>
#include <fstream>
#include <sstream>

#include "errors.h"

namespace seismic {
namespace {

Point on_default_line(const Model& model, int x) { return {x, model.size[1] / 2, std::min(2, model.size[2] - 1)}; }

// `origin` says where the text came from, for the error.
Point read_position(const Model& model, std::string text, std::string_view origin) {
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  Metres position{};
  if (!(words >> position[0] >> position[1] >> position[2]) || !(words >> std::ws).eof())
    fail("{} is not three numbers: x, y and depth, in metres", origin);
  return nearest_cell(model, position, origin);
}

}  // namespace

Point nearest_cell(const Model& model, Metres position, std::string_view origin) {
  Point cell{};
  for (int axis = 0; axis < 3; ++axis) {
    const double index = std::round(position[axis] / model.spacing[axis]);
    if (!(index >= 0 && index < model.size[axis]))
      fail("{} is outside the model, whose {} runs from 0 to {:g} m", origin, std::array{"x", "y", "depth"}[axis],
           (model.size[axis] - 1) * model.spacing[axis]);
    cell[axis] = static_cast<int>(index);
  }
  return cell;
}

std::vector<Point> place_sources(const Model& model, const std::vector<std::string>& texts, int shots) {
  if (!texts.empty() && std::ssize(texts) != shots)
    fail("--shots {} needs that many --source options, and has {}", shots, texts.size());
  std::vector<Point> sources(shots);
  for (int shot = 0; shot < shots; ++shot)
    sources[shot] = texts.empty() ? on_default_line(model, model.size[0] * (2L * shot + 1) / (2 * shots))
                                  : read_position(model, texts[shot], "--source " + texts[shot]);
  return sources;
}

std::vector<Point> place_receivers(const Model& model, const std::string& path) {
  std::vector<Point> receivers;
  if (path.empty()) {
    for (int x = 0; x < model.size[0]; ++x) receivers.push_back(on_default_line(model, x));
    return receivers;
  }
  std::ifstream file(path);
  if (!file) fail("cannot open {}: {}", path, std::strerror(errno));
  std::string line;
  for (int number = 1; std::getline(file, line); ++number) {
    line = line.substr(0, line.find('#'));
    if (line.find_first_not_of(" \t\r") != std::string::npos)
      receivers.push_back(read_position(model, line, fmt::format("line {} of {}", number, path)));
  }
  if (receivers.empty()) fail("{} lists no receivers", path);
  return receivers;
}

}  // namespace seismic
