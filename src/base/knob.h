#pragma once
#include <cstdlib>
#define KNOB(n) ([] { static const int v = getenv(#n) ? atoi(getenv(#n)) : 0; return v; }())
