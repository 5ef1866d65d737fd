// One rank's trains: issues each when it is due, and writes down how it ended.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/fleet/carrier.hpp"

namespace stile::bench::fleet {

class Sender {
 public:
  Sender(const Rank& rank, Carrier& carrier);

  /// Never waits, and says when it next has work, unless a completion comes.
  [[nodiscard]] Time step();
  [[nodiscard]] bool finished() const { return next_ == trains_.size() && sources_.empty(); }

 private:
  [[nodiscard]] Time issue_next();
  [[nodiscard]] Buffer take_source(std::size_t bytes);
  void issue(std::size_t index);
  void handle(const Completion& completion);

  const Rank& rank_;
  Carrier& carrier_;
  const std::size_t most_trains_;
  const std::span<Departure> trains_;
  std::size_t next_ = 0;
  std::uint64_t operations_under_way_ = 0;
  std::unordered_map<std::size_t, Buffer> sources_;  // Of the trains under way.
  std::vector<Buffer> spare_sources_;
};

}  // namespace stile::bench::fleet
