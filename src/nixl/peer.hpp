#pragma once

#include <atomic>
#include <string>
#include <utility>

#include "stile/address.hpp"

namespace stile::nixl {

/// One process. Lists and requests hold this, and not its name, which a successor may take.
struct Peer {
  Peer(std::string agent, Address lanes, std::uint64_t space = 0)
      : name(std::move(agent)),
        address(std::move(lanes)),
        address_space(space != 0 ? space : address.incarnation) {}

  const std::string name;
  const Address address;
  const std::uint64_t address_space;  ///< As in its metadata.
  std::atomic<bool> removed{false};
};

}  // namespace stile::nixl
