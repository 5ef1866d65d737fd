// The plugin cannot guard an inference engine's pages, as stile.nixl does, so it refuses engines.
#pragma once

#include "stile/error.hpp"

namespace stile::nixl {

/// `access_denied` if the calling thread is Python's, and that has loaded the code by which vLLM,
/// SGLang or LMCache moves its cache through NIXL. STILE_ALLOW_UNSAFE_ENGINE=1 lets it through.
[[nodiscard]] Status refuse_unguarded_engine();

}  // namespace stile::nixl
