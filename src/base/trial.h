// Temporary switches, for measuring one design against another.
#pragma once

#include <cstdlib>

#define TRIAL(name) ([] { static const int value = getenv("X_" #name) ? atoi(getenv("X_" #name)) : 0; return value; }())
