// What a ledger amounts to.
#pragma once

#include "bench/pool/ledger.hpp"
#include "bench/pool/run.hpp"

namespace stile::bench::pool {

/// Completes an outcome that has the kernel's figures.
void judge(const Job& job, const Ledger& ledger, Outcome& outcome);

}  // namespace stile::bench::pool
