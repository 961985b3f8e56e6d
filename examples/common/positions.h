// Sources and receivers. Their positions are in metres from the model's first cell, and each moves to the nearest cell.
#pragma once

#include <string>
#include <vector>

#include "model.h"

namespace seismic {

// Throws if the position is outside the model. `origin` says where it came from.
Point nearest_cell(const Model& model, Metres position, std::string_view origin);

// `texts` holds "X,Y,Z" for each shot. If it is empty, the shots are spread along x, just under the surface.
std::vector<Point> place_sources(const Model& model, const std::vector<std::string>& texts, int shots);

// `path` names a text file with "X Y Z" on each line. If it is empty, a receiver lies in every cell of a line along x,
// just under the surface.
std::vector<Point> place_receivers(const Model& model, const std::string& path);

}  // namespace seismic
