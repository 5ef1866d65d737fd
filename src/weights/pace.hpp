// Whether a member is held back by a slow link, and when it should try to get round that.
//
// From one link nobody can tell which end is slow, or whether any is. So a member makes a trial:
// for a moment it reads from further up the line, and it stays there if that is much faster.
#pragma once

#include <cstdint>
#include <optional>

#include "weights/stock.hpp"
#include "weights/tuning.hpp"

namespace stile::weights {

class Pace {
 public:
  /// Forgets the period that is being measured, as the source has changed.
  void restart() { period_.reset(); }
  void measure(const Stock& stock, std::uint64_t sources_bytes, Instant now);
  /// The link from its source is a bottleneck.
  [[nodiscard]] bool is_lagging() const { return is_lagging_; }

  /// Whether it is time to try the member above `bottleneck`.
  [[nodiscard]] bool wants_trial(const Bottleneck& bottleneck, Instant now);
  /// A trial has shown that the suspect's source has nothing to spare, and the line is still as
  /// fast.
  [[nodiscard]] bool is_acquitted() const;
  void begin_trial(Instant now);
  [[nodiscard]] bool has_trial_lapsed(Instant now) const;
  /// Whether the trial has won, once it is over.
  [[nodiscard]] std::optional<bool> judge_trial(std::uint64_t have_bytes, Instant now);

 private:
  struct Mark {
    Instant at{};
    std::uint64_t have_bytes = 0;
    std::uint64_t sources_bytes = 0;
  };

  std::optional<Mark> period_;
  double bytes_per_second_ = 0;
  bool is_lagging_ = false;

  std::uint64_t suspect_ = 0;
  Instant suspected_at_{};
  std::uint64_t lost_trials_ = 0;
  std::optional<double> acquitted_at_rate_;
  Instant trial_began_at_{};
  std::optional<std::uint64_t> bytes_before_trial_;
  std::optional<Mark> first_landing_;
};

}  // namespace stile::weights
