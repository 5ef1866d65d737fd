// One machine's share of a ledger, as JSON, for a trace that spans machines.
// Percentiles cannot be added up, and counters can be checked only against the
// other end's account, so merging needs the entries themselves.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/replay/ledger.hpp"
#include "bench/replay/plan.hpp"

namespace stile::bench::replay {

[[nodiscard]] nlohmann::ordered_json export_share(const Plan& plan, const Ledger& ledger,
                                                  NodeId node);

/// The options that the share's run was given.
[[nodiscard]] Options options_of_share(const nlohmann::ordered_json& share);

/// Throws if the share is malformed, is from another plan, or is there already.
void import_share(const nlohmann::ordered_json& share, const Plan& plan, Ledger& ledger);

}  // namespace stile::bench::replay
