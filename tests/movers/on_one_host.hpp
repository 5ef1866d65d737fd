// The two ends of a connection that has the same-host mover.
#pragma once

#include <sodium.h>

#include "conformance.hpp"
#include "movers/same_host.hpp"

namespace stile::movers {

struct OnOneHost {
  OnOneHost() { randombytes_buf(binding.data(), binding.size()); }
  [[nodiscard]] std::unique_ptr<Mover> dialler(MutableBytes /*memory*/ = {}) const {
    return std::make_unique<SameHostMover>(Role::dialler, binding, scratch_owner, true);
  }
  [[nodiscard]] std::unique_ptr<Mover> listener(MutableBytes /*memory*/ = {}) const {
    return std::make_unique<SameHostMover>(Role::listener, binding, scratch_owner, true);
  }

  Binding binding{};
};

}  // namespace stile::movers
