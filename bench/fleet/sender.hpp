// One rank's trains: issues each when it is due, and writes down how it ended.
#pragma once

#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/fleet/rank.hpp"
#include "bench/fleet/waits.hpp"
#include "bench/handoff.hpp"
#include "stile/node.hpp"

namespace stile::bench::fleet {

class Sender {
 public:
  Sender(const Rank& rank, Node& node);

  /// Uses each endpoint once, if that is the rank's habit, and waits for that.
  void warm_up();
  /// Never waits, and says when it next has work, unless the doorbell rings.
  [[nodiscard]] Time step();
  [[nodiscard]] bool finished() const { return next_ == trains_.size() && under_way_.empty(); }

 private:
  struct Peer {
    Endpoint endpoint;
    unsigned resets = 0;
    std::optional<unsigned> resets_at_failure{};
    Time waiting_since{};  ///< Before that failure.
  };
  struct UnderWay {
    Buffer source;
    unsigned resets;  ///< Trains between the same two resets fail together.
    std::optional<Endpoint> own{};
  };

  [[nodiscard]] Time issue_next();
  [[nodiscard]] Peer& peer_for(const Departure& departure);
  [[nodiscard]] Buffer take_source(std::size_t bytes);
  void issue(std::size_t index);
  void handle(const Completion& completion);

  const Rank& rank_;
  Node& node_;
  const Habit habit_;
  const std::span<Departure> trains_;
  std::size_t next_ = 0;
  std::uint64_t operations_under_way_ = 0;
  std::unordered_map<std::size_t, UnderWay> under_way_;
  HandoffIssuer issuer_;
  std::vector<Buffer> spare_sources_;
  CompletionQueue completions_;
  std::unordered_map<std::uint64_t, Peer> peers_;
  std::optional<WaitWatch> waits_;
};

}  // namespace stile::bench::fleet
