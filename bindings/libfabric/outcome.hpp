// How one libfabric operation ended.
#pragma once

#include <cstdint>
#include <optional>

#include "stile/error.hpp"

namespace stile::fabric {

struct Outcome {
  void* context = nullptr;
  std::uint64_t flags = 0;  ///< FI_RMA or FI_ATOMIC, with FI_READ or FI_WRITE.
  bool announce = false;    ///< Whether success makes an entry. Failure always does.
  std::optional<Error> error{};
};

}  // namespace stile::fabric
