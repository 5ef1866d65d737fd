// What the control socket says, as JSON.
#pragma once

#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/fault.hpp"
#include "stile/snapshot.hpp"
#include "values/json.hpp"

namespace stile::control {

using values::JsonText;
using values::JsonValue;

[[nodiscard]] JsonText encode_status(const Address& address, const Snapshot& snapshot);

[[nodiscard]] JsonText encode_fault(const Fault& fault);
/// Refuses fields that it does not know: a misspelt "lane" must not mean every lane.
[[nodiscard]] Result<Fault> decode_fault(const JsonValue& json);

[[nodiscard]] JsonText encode_error(const Error& error);
[[nodiscard]] Error decode_error(const JsonValue& json);

}  // namespace stile::control
