// What each path has delivered, and the one rule by which a path loses its work.
//
// A path *lags* while it owes something and delivers it at under an eighth of the rate of its
// best sibling, or not at all. It is *late* once it has lagged for as long as a copy would take,
// and a sibling has delivered something that left after that (as in RACK, RFC 8985). Queues
// lengthen the wait and delay the sibling, so where all paths are slow none is late. But on a link
// that is far too full they stall in turn, so a late path is left only if the RepeatBudget allows.
//
// The target's reports say how much of the puts has arrived. The replies to gets we see ourselves.
#pragma once

#include "protocol/multipath/path_set.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {

class LossDetector {
 public:
  LossDetector(PathSet& paths, const Tuning& tuning) : paths_(paths), tuning_(tuning) {}

  /// Makes suspects of the paths that are late. `bearer` has brought it.
  void handle_report(const wire::Report& report, OriginChannel& bearer, Instant now);
  /// Some of the channel's flights have been settled, and taken out.
  void handle_settled(OriginChannel& channel, const Flight& newest, Instant now);
  /// A read has found so many bytes, on a channel that is owed replies.
  void handle_replies_read(const OriginChannel& channel, std::size_t bytes, Duration gap);
  /// A suspect has had nothing to say for itself. It loses its work, until it answers a probe.
  void hedge(OriginChannel& channel, Instant now);
  /// Until then, each hedge doubles the wait for the next.
  void handle_progress() {
    backoff_ = 1;
    crawled_ = {};
  }
  /// The next to report may be another machine.
  void forget_clock() { target_clock_ = Duration::min(); }

  /// For how long no progress is no news.
  [[nodiscard]] Duration probe_timeout() const;
  /// Some path may be late, which only a report can tell.
  [[nodiscard]] bool needs_report(Instant now) const;
  /// How long reports have lately taken to reach us, beyond the least.
  [[nodiscard]] Duration return_delay() const { return return_delay_; }

 private:
  [[nodiscard]] bool is_wide() const { return paths_.carriers() > paths_.carrying_lanes(); }
  void observe_rtt(Path& path, Duration sample, bool behind_puts);
  [[nodiscard]] bool outruns_threads(const OriginChannel& channel) const;
  void handle_answer(OriginChannel& channel, Instant now);
  void observe_delivery(OriginChannel& channel, const Flight& flight, Instant when);
  void share_rate(Rate of_puts) const;
  void bound_reply_rate(Path& path, Instant now) const;
  void measure(Path& path, const wire::LaneReport& entry, Duration elapsed, Instant now);
  void look_for_a_crawl(const wire::Report& report, Duration elapsed);
  void count_replies(Path& path, Instant now);
  void credit(Path& path, Direction way, std::size_t bytes, Instant when);
  /// What a rate's past counts for, beside a new sample.
  [[nodiscard]] std::size_t memory_bytes() const { return 2 * tuning_.bundle_bytes; }
  [[nodiscard]] Instant lagging_since(const OriginChannel& channel,
                                      const wire::LaneReport& entry) const;
  [[nodiscard]] Duration timeout(const Path& path, const Path& sibling) const;
  [[nodiscard]] bool shares_the_fault(const Path& path, const OriginChannel& late,
                                      const wire::Report& report) const;
  [[nodiscard]] bool is_late(const Path& path, const wire::LaneReport& entry) const;

  PathSet& paths_;
  const Tuning& tuning_;
  // The latest report: what the target's clock said, and ours.
  Duration target_clock_ = Duration::min();
  Instant reported_at_{};
  std::chrono::duration<std::int32_t, std::nano> return_delay_{};
  std::int16_t backoff_ = 1;
  /// For so long bytes have been arriving, and there has been no progress.
  std::chrono::duration<std::int16_t, std::milli> crawled_{};
};

}  // namespace stile::protocol
