// The usual set-up: an origin in this process, with an endpoint to a target in another.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <optional>
#include <vector>

#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/peer_process.hpp"

namespace stile::test {

// How most tests lay out the target's memory: words in the first MiB, then data.
inline constexpr std::size_t kCounter = 0;
inline constexpr std::size_t kOtherCounter = 64;
inline constexpr std::size_t kSlot = kMiB;

inline constexpr unsigned kFabricLanes = 3;
inline constexpr unsigned kFallbackLane = 3;

inline const Fault kStallEverything{.action = FaultAction::stall};
/// For an origin to inject: its operations are applied, and it never hears so.
inline const Fault kStallReplies{.action = FaultAction::stall,
                                 .direction = FaultDirection::received};
inline const Fault kResetEveryLane{.action = FaultAction::kill, .duration = 0us};

/// Lets handshakes and small operations through, but no whole piece on any lane,
/// however often it is reissued.
[[nodiscard]] inline Fault stall_in_mid_piece(FaultDirection direction) {
  return {.action = FaultAction::stall, .direction = direction, .after_bytes = kPieceBytes / 2};
}

Completion next_completion(const CompletionQueue& queue);

struct Pair {
  struct Options {
    unsigned lanes = 4;
    std::size_t size_bytes = 64 * kMiB;
    std::size_t queue_depth = Config{}.queue_depth;
    unsigned streams = Config{}.streams;
  };

  Pair() : Pair(Options{}) {}
  explicit Pair(const Options& options);

  /// Buffers that outlive the endpoint, even when the test fails early.
  [[nodiscard]] Bytes buffer(std::size_t size_bytes);
  [[nodiscard]] Bytes block(std::size_t size_bytes, std::uint64_t seed);

  /// The next completion in the origin's own queue, and that of a new flush.
  [[nodiscard]] Completion next() const { return next_completion(origin.completions()); }
  [[nodiscard]] Errc flush();
  [[nodiscard]] bool nothing_completed() const { return !origin.completions().wait(0s); }

  /// The block in pieces, a fence, and an add of 1 to kCounter.
  void hand_off(ConstBytes block, std::size_t slot, OptionalTag tag = {});

  /// Writes to the end of the target's memory until every fabric lane (or the
  /// one given) is up and has delivered more data.
  void use_lanes(std::optional<unsigned> only = {});

  [[nodiscard]] EndpointSnapshot state() const { return origin.snapshot().endpoints.at(0); }
  [[nodiscard]] LaneSnapshot lane(unsigned index) const { return state().lanes.at(index); }
  [[nodiscard]] unsigned busiest_lane() const;
  [[nodiscard]] Counters counters() const { return origin.snapshot().counters; }

  std::deque<std::vector<std::byte>> buffers;
  PeerProcess target;
  Node origin;
  Endpoint endpoint;
};

/// Waits until the start of a piece has landed, and checks that its end has not.
void await_half_written(ConstBytes piece);

class PairTest : public testing::Test, public Pair {
 protected:
  PairTest() = default;
  explicit PairTest(const Options& options) : Pair(options) {}
};

template <typename Parameter>
class PairTestWith : public PairTest, public testing::WithParamInterface<Parameter> {
 protected:
  using PairTest::PairTest;
};

/// Names the instances of a test whose parameter is a FaultAction.
[[nodiscard]] std::string action_name(const testing::TestParamInfo<FaultAction>& info);
[[nodiscard]] inline auto every_fault_action() {
  return testing::Values(FaultAction::stall, FaultAction::drop, FaultAction::kill);
}

}  // namespace stile::test
