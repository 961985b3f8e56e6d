// Temporary: switches for comparing variants on real machines.
#pragma once

#include <cstdlib>

#define KNOB(name, usual) ([] { static const long value = std::getenv(#name) ? std::atol(std::getenv(#name)) : usual; return value; }())
