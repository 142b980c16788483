#pragma once

// For trials: a number from the environment.

#include <cstdlib>

#define KNOB(name, usual) ([] { static const double value = std::getenv(name) ? std::atof(std::getenv(name)) : (usual); return value; }())
