// Enters a pull's pages in this process's ledger, so that a write which its sender has abandoned
// does not land on them later.
#pragma once

#include <span>

#include "stile/endpoint.hpp"
#include "values/time.hpp"

namespace stile::node {
class Ledger;
}

namespace stile::handoff {

/// Before the gets are issued. False if they must wait for a peer's write: try again later.
[[nodiscard]] bool enter(node::Ledger& ledger, std::span<const Get> gets, Instant now);
[[nodiscard]] bool enter(node::Ledger& ledger, std::span<const StridedCopy> gets, Instant now);

}  // namespace stile::handoff
