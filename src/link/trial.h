// Switches for measurements, read from TRIAL_NAME in the environment. The next commit removes them.
#pragma once

#include <cstdlib>

#define TRIAL(name, usual) \
  ([] { static const double value = getenv("TRIAL_" #name) ? atof(getenv("TRIAL_" #name)) : (usual); return value; }())
