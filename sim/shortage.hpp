// Memory that runs out in the middle of a call into the protocol.
#pragma once

#include <new>
#include <tuple>
#include <utility>

#include "sim/world.hpp"

namespace stile::sim {

class Shortage {
 public:
  /// While faults are allowed, one allocation in `odds` fails. Zero for none.
  Shortage(World& world, unsigned odds) : world_(world), odds_(odds) {}

  /// False if memory ran out in the call.
  template <typename Call>
  [[nodiscard]] bool spares(Call call) {
    const Scope scope(this);
    try {
      call();
      return true;
    } catch (const std::bad_alloc&) {
      return false;
    }
  }

  /// For the calls that have to work when there is no memory at all.
  template <typename Call>
  void forbid_allocation(Call call) {
    const std::uint64_t before = allocations_;
    const unsigned odds = std::exchange(odds_, 0);
    std::ignore = spares(call);
    odds_ = odds;
    world_.require(allocations_ == before, Checker::isolation, "giving up takes memory");
  }

  /// For the simulator's own work, when the protocol calls back into it.
  template <typename Call>
  static void exempt(Call call) {
    const Scope scope(nullptr);
    call();
  }

  /// Whether memory runs out now: at an allocation, or in the link under the protocol.
  [[nodiscard]] bool strikes() { return world_.faults_allowed && world_.random.one_in(odds_); }
  static void on_allocation();

 private:
  class Scope {
   public:
    explicit Scope(Shortage* shortage);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    Shortage* outer_;
  };

  World& world_;
  unsigned odds_;
  std::uint64_t allocations_ = 0;
};

}  // namespace stile::sim
