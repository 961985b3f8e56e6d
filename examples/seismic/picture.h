// A PNG picture: on the left the wavefield over the model, and on the right the shot gather, with time going down.
#pragma once

#include <string>

#include "survey.h"

namespace seismic {

// Returns the bytes of the file.
std::string encode_picture(const Survey& survey, int shot, const Recording& recording);

}  // namespace seismic
