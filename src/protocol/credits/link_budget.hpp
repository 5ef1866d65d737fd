// Whether a node's link is contested, and how many bytes it may then have called for at once.
//
//     asleep --a bundle trickles--> watching --two samples with enough trickling--> metering
//        ^                             |                                               |
//        +--------- too few -----------+------ one sender is left, or credits fail ----+
//
// While it watches, TCP fills the link, which shows its rate. The budget is what that rate brings
// in kQueueTime. Ranks that share a card each see only their own part of its rate, so together they
// keep one such queue. Senders that are slow, far or busy need more, which shows as an idle link,
// and is added as *slack*. If that takes much, the queue is not ours, and TCP is left to it.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/tuning.hpp"

namespace stile::protocol {

/// What the simulator shrinks.
struct CreditTuning {
  std::size_t piece_bytes = Tuning().piece_bytes;
  /// A bundle trickles if the network takes so long to bring it, beyond two round trips.
  Duration trickle_time = 10ms;
  /// So many trickling endpoints are a contest. Two are, if their priorities differ.
  std::size_t least_contenders = 8;
  /// A rate is taken over at least so long, and so many pieces.
  Duration sample_time = 100ms;
  std::size_t sample_pieces = 16;
  /// Trains of this size or more take turns. Their senders seldom show all that they have.
  std::uint64_t long_train_bytes = 8 << 20;
};

class LinkBudget {
 public:
  static constexpr Duration kQueueTime = 2ms;
  /// With no news for so long, all is forgotten.
  static constexpr Duration kMemory = 1s;

  explicit LinkBudget(const CreditTuning& tuning) : tuning_(tuning) {}

  /// Before any other news. `arrived_bytes` is a running total. `contenders` have bytes to come.
  /// `is_short` says that one of them has been waiting for credit since the last call.
  void advance(std::uint64_t arrived_bytes, std::size_t contenders, bool is_short, Instant now);
  /// The link is so many cards, each of which needs a piece or two in its queue.
  void set_cards(std::size_t count) { cards_ = std::max<std::size_t>(count, 1); }
  /// Once in a sample() for each endpoint, after advance().
  void handle_trickle(std::size_t priority_index, bool sends_to_many, Instant now);

  [[nodiscard]] bool is_awake() const { return state_ != State::asleep; }
  [[nodiscard]] bool is_metering() const { return state_ == State::metering; }
  [[nodiscard]] std::uint32_t sample() const { return sample_.number; }

  // While it is metering.
  [[nodiscard]] std::uint64_t bytes() const { return base_bytes() + slack_bytes(); }
  /// For one sender, which may be slow.
  [[nodiscard]] std::uint64_t most_for_one() const { return base_bytes() + slack_bytes() / 2; }
  /// What is given at a time.
  [[nodiscard]] std::uint64_t quantum_bytes() const;
  /// In which the link brings the whole budget.
  [[nodiscard]] Duration time() const { return rate_.time_for(bytes()); }

 private:
  enum class State : std::uint8_t { asleep, watching, metering };

  struct Sample {
    std::uint32_t number = 0;
    Instant began{};
    std::uint64_t bytes_before = 0;
    std::size_t trickling = 0;
    unsigned priorities = 0;  ///< A bit for each of theirs.
    std::size_t most_contenders = 0;
  };

  [[nodiscard]] std::uint64_t base_bytes() const;
  [[nodiscard]] std::uint64_t slack_bytes() const { return slack_bytes_ > 0 ? slack_bytes_ : 0; }
  void follow_slack(std::uint64_t delivered_bytes, Duration elapsed, bool is_short);
  void begin_sample(Instant now);
  void end_sample(Instant now);
  [[nodiscard]] bool is_full(Rate rate, Instant now) const;
  void follow_rate(Rate rate, Rate sure_rate);
  void give_up(Instant now);

  const CreditTuning tuning_;
  State state_ = State::asleep;
  Instant advanced_at_{};
  std::uint64_t arrived_bytes_ = 0;
  Sample sample_;
  std::array<Rate, 2> last_rates_{Rate(0), Rate(0)};  // Of the samples before, the latest first.
  bool is_first_sample_ = true;
  Rate mean_rate_{0};  // Of so many of the latest samples.
  unsigned mean_samples_ = 0;

  std::size_t cards_ = 1;
  Rate rate_{0};  // The link's.
  Instant rate_shown_at_{};
  std::int64_t slack_bytes_ = 0;
  unsigned samples_with_slack_ = 0;
  Rate steady_rate_{0};                  // What the latest samples have had,
  std::int64_t steady_slack_bytes_ = 0;  // and the least slack with which one had it.
  Instant metering_since_{};

  Duration backoff_{};
  Instant backs_off_until_{};
};

}  // namespace stile::protocol
