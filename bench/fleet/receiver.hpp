// One rank's region: checks each block as its counter covers it.
#pragma once

#include <span>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/fleet/rank.hpp"

namespace stile::bench::fleet {

class Receiver {
 public:
  explicit Receiver(const Rank& rank);

  [[nodiscard]] std::span<std::byte> memory() const { return memory_.bytes(); }

  void step();
  /// Reads every counter a last time, and looks for writes to slots that had been checked.
  void audit();

 private:
  /// Says whether there is nothing more to wait for.
  bool check(Arrival& arrival);
  [[nodiscard]] std::uint64_t counter_of(const Arrival& arrival) const;
  [[nodiscard]] std::span<std::byte> slot_of(const Arrival& arrival, std::uint64_t block) const;

  const Rank& rank_;
  const std::span<Arrival> trains_;
  Buffer memory_;
  std::size_t next_ = 0;
  std::vector<Arrival*> watched_;
};

}  // namespace stile::bench::fleet
