// Stile: one-sided remote writes and atomics over several lanes a peer, with
// fences that survive lanes failing. Start with node.hpp and endpoint.hpp.
#pragma once

#include "stile/address.hpp"
#include "stile/completion.hpp"
#include "stile/config.hpp"
#include "stile/doorbell.hpp"
#include "stile/endpoint.hpp"
#include "stile/error.hpp"
#include "stile/fault.hpp"
#include "stile/node.hpp"
#include "stile/region.hpp"
#include "stile/snapshot.hpp"
