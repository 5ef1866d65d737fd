// The node's credentials. They hold its address, which changes when a lane that is named by
// interface or subnet gets one.
//
// Node::address() and every handshake hold a reference, from any thread. So an edition is
// never changed or freed, and there is one or a few for each address that the node has ever had.
#pragma once

#include <atomic>
#include <forward_list>
#include <optional>
#include <span>

#include "lanes/handshake.hpp"

namespace stile::node {

class Editions {
 public:
  struct Lane {
    LaneAddress advertised;
    SocketAddress listening;
    bool is_port_chosen = false;
  };

  /// What every edition has, but for the identity. Set before the first is issued.
  lanes::Credentials common;

  /// From any thread.
  [[nodiscard]] const lanes::Credentials& current() const {
    return *current_.load(std::memory_order_acquire);
  }

  /// From one thread at a time. At least one lane must be there.
  void issue(std::span<const std::optional<Lane>> lanes, std::vector<std::uint16_t> awaited_ports);

 private:
  std::forward_list<lanes::Credentials> all_{common};
  std::atomic<const lanes::Credentials*> current_{&all_.front()};
  /// The newest whose address was new. It and those after it know of every address so far.
  std::forward_list<lanes::Credentials>::const_iterator last_novel_ = all_.begin();
  /// The first lane of an address is the node's name, so the one that began there stays there.
  /// If it goes, its place is for the lane that has taken its address.
  std::optional<std::size_t> first_lane_;
};

}  // namespace stile::node
