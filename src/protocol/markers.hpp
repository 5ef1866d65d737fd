// What the simulator cannot see from outside (docs/internals/simulator.md). It compiles
// these sources for itself with STILE_SIMULATED; in the library the markers are nothing.
#pragma once

#ifdef STILE_SIMULATED
#include "sim/markers.hpp"
#else

/// A branch that few runs take. The simulator fails if none of its seeds does.
#define STILE_RARE(name) static_cast<void>(0)
#define STILE_RARE_IF(condition, name) static_cast<void>(0)

/// The target has just read or written these bytes of a region, for this operation.
#define STILE_TOUCHED(sequence, at, length) static_cast<void>(0)

#endif
