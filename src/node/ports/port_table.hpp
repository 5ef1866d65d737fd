// The state of the node's own ports, for any thread to read. The PortKeeper writes it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "lanes/ports/survey.hpp"
#include "stile/snapshot.hpp"

namespace stile::node {

/// One stretch of time for which a port is up, on one device and with one address. A
/// connection through the port belongs to one, and ends with it.
struct Spell {
  std::uint16_t lane = 0;
  bool crosses =
      true;  ///< If not, the connection needs no card, and ends only if that is disabled.
  std::uint32_t number = 0;
};

struct PortStates {
  ports::Host host;
  std::vector<ports::Port> ports;                 ///< By our lane's number.
  std::array<std::uint32_t, kMaxLanes> spells{};  ///< Odd for a port that is down.

  [[nodiscard]] Spell spell(unsigned lane, bool crosses) const {
    return {static_cast<std::uint16_t>(lane), crosses, spells[lane]};
  }
};

class PortTable {
 public:
  /// May be called with any lock held.
  [[nodiscard]] std::shared_ptr<const PortStates> states() const;

  /// One load, which is all that following the ports costs a connection's turn.
  [[nodiscard]] bool lasts(Spell spell) const {
    if (!spell.crosses) return !is_disabled(spell.lane);
    return spell.number % 2 == 0 &&
           spells_[spell.lane].load(std::memory_order_acquire) == spell.number;
  }

  [[nodiscard]] bool is_disabled(unsigned lane) const {
    return disabled_[lane].load(std::memory_order_acquire);
  }
  /// An update() must follow, which shows the port as down.
  void set_disabled(unsigned lane, bool disabled) { disabled_[lane] = disabled; }

  /// From one thread at a time. True if a spell has ended.
  bool update(ports::Host host, std::vector<ports::Port> ports);

  void describe(Snapshot& snapshot) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const PortStates> states_ = std::make_shared<PortStates>();
  std::array<std::atomic<std::uint32_t>, kMaxLanes> spells_{};  // The same as in `states_`.
  std::array<std::atomic<bool>, kMaxLanes> disabled_{};
};

}  // namespace stile::node
