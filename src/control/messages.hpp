// What the control socket says, as JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/fault.hpp"
#include "stile/snapshot.hpp"

namespace stile::control {

using Json = nlohmann::ordered_json;

[[nodiscard]] Json encode_status(const Address& address, const Snapshot& snapshot);

[[nodiscard]] Json encode_fault(const Fault& fault);
/// Refuses fields that it does not know: a misspelt "lane" must not mean every lane.
[[nodiscard]] Result<Fault> decode_fault(const Json& json);

[[nodiscard]] Json encode_error(const Error& error);
[[nodiscard]] Error decode_error(const Json& json);

}  // namespace stile::control
