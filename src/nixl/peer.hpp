#pragma once

#include <atomic>
#include <string>
#include <utility>

#include "stile/address.hpp"

namespace stile::nixl {

/// One process. Lists and requests hold this, and not its name, which a successor may take.
struct Peer {
  Peer(std::string agent, Address lanes) : name(std::move(agent)), address(std::move(lanes)) {}

  const std::string name;
  const Address address;
  std::atomic<bool> removed{false};
};

}  // namespace stile::nixl
