// Which fabric lanes are *benched*, and how one gets off the bench (journal/probation.md).
//
// A dead lane costs one hedge. One that crawls, loses packets or flaps would cost one whenever it
// was tried again. So such a lane is tried with copies of puts that its siblings carry too, and no
// work waits for it. A benched lane still carries when no other will, so no promise rests on this.
//
// All that is for short work. A long train hardly feels the Striper's own trials, and would miss a
// sound lane that had been benched for a few lost packets.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "protocol/multipath/lane_record.hpp"
#include "protocol/multipath/path_set.hpp"

namespace stile::protocol {

class Probation {
  struct Records;

 public:
  /// All that an endpoint keeps of it. A node has thousands that are idle.
  class State {
    friend class Probation;
    std::unique_ptr<Records> records_;
    Instant work_began_at_{};
  };

  Probation(PathSet& paths, const Tuning& tuning, State& state)
      : paths_(paths),
        tuning_(tuning),
        records_(state.records_),
        work_began_at_(state.work_began_at_) {}

  /// What the node knows of that lane, which includes what poll_finding() has told it. Just before
  /// work begins to wait.
  void adopt(LaneId lane, const LaneRecord& record, Instant now);
  /// The latest for each lane.
  [[nodiscard]] std::optional<std::pair<LaneId, LaneFinding>> poll_finding();

  /// Work begins to wait.
  void handle_work(Instant now) { work_began_at_ = now; }
  /// Before the channel's flights are taken from it.
  void handle_hedge(const OriginChannel& channel, Instant now);
  /// After the LossDetector has had it.
  void handle_report(Instant now);
  /// To a probe, or to a hello.
  void handle_answer(const OriginChannel& channel, Instant now);
  /// No work waits, so no more reports will come. A dial has had time enough in `timeout`.
  void handle_idle(Duration timeout, Instant now);
  /// Sets Path::benched. The next work goes that `way`, and none has moved for so long.
  void choose_bench(Direction way, Duration stuck_for, Instant now);

  /// The connection that is to be given copies now, if any.
  [[nodiscard]] OriginChannel* due_for_trial() const;
  [[nodiscard]] std::size_t trial_bytes(const OriginChannel& channel) const;
  /// It has composed so many bytes of them. A probe follows, whose answer ends the trial.
  void begin_trial(OriginChannel& channel, std::size_t bytes, Instant now);

  /// Only when idle.
  void trim();

 private:
  struct Trial {
    LaneId lane{};
    Generation generation{};
    Instant began_at{};
    std::size_t bytes = 0;
    bool outlasts_the_work = false;
  };
  /// Apart, since most endpoints never meet a fault.
  struct Records {
    std::array<LaneRecord, kMaxLanes> lanes{};
    std::array<std::optional<LaneFinding>, kMaxLanes> untold{};
    std::optional<LaneId> due_for_trial;
    std::optional<Trial> trial;
    Instant rationed_until{};  // While the work goes on, no trial begins before.
    Instant tried_at{};
    std::uint64_t sent_bytes = 0;  // By all lanes, until then.
  };

  void note(LaneId lane, const LaneFinding& finding, Instant now);
  [[nodiscard]] bool is_on_trial(const OriginChannel& channel) const;
  [[nodiscard]] bool is_own_fault(const OriginChannel& channel, Instant now) const;
  [[nodiscard]] bool is_long_work(Instant now) const { return now - work_began_at_ >= kLapse; }
  [[nodiscard]] bool can_afford_a_trial(const LaneRecord& record, Instant now) const;
  [[nodiscard]] Duration longest_trial(const Trial& trial) const;
  [[nodiscard]] std::optional<LaneId> on_probation(Instant now) const;

  PathSet& paths_;
  const Tuning& tuning_;
  std::unique_ptr<Records>& records_;
  Instant& work_began_at_;
};

}  // namespace stile::protocol
