#pragma once
#include <cstdlib>
#define KNOB(name, dflt) ([] { static const long v = getenv("X_" name) ? atol(getenv("X_" name)) : (dflt); return v; }())
