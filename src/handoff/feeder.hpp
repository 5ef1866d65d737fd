// The transfers to one peer, and the endpoint that they share.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "handoff/announcer.hpp"
#include "handoff/backlog.hpp"
#include "handoff/job.hpp"
#include "handoff/last_answerers.hpp"
#include "handoff/recovery.hpp"
#include "handoff/window.hpp"
#include "node/drain/leaving.hpp"
#include "node/peers/failed_writes.hpp"
#include "stile/endpoint.hpp"
#include "values/priority.hpp"

namespace stile::node {
class LaneNews;
}

namespace stile::handoff {

/// The endpoint's refusals are soft, so an error that sticks is the peer's and no transfer's own.
///
///     fresh --any answer--> sound --an error--> draining --> broken --work--> resetting
///                             ^                                                   |
///                             +----------------the same process-------------------+
///
/// To abandon what is in flight, it goes straight to resetting. But a batch of what that cuts
/// short lands before it does so again, or a stream of abandoned transfers would starve the rest.
///
/// Nothing is sent again before a reset has succeeded. So no old copy of a page can land after the
/// new one, nor after its transfer has been announced.
///
/// It has no lock, thread or clock of its own, and needs no memory to end a transfer.
class Feeder {
 public:
  /// What all feeders of one dispatcher use.
  struct Shared {
    Doorbell* doorbell = nullptr;
    std::uint64_t next_writer = 0;
    std::weak_ptr<node::LaneNews> news{};         ///< Counts the transfers that are rejected.
    node::FailedWrites* failed_writes = nullptr;  ///< The node's, which any endpoint keeps alive.
    bool failures_are_final = false;
    bool gives_up_on_absent_peers = false;
    LastAnswerers last_answerers{};
    std::vector<Put> puts{};
    std::vector<Get> gets{};
    std::vector<StridedCopy> strided{};
  };

  /// It sends only to `process`, unless that is 0.
  Feeder(Endpoint endpoint, std::uint64_t process, Shared& shared);

  [[nodiscard]] const Address& peer() const { return endpoint_.peer(); }
  /// It is one writer, since its own pushes are kept apart by its resets.
  [[nodiscard]] std::unique_ptr<Ticketing> tickets_for(const Job& job);
  [[nodiscard]] bool has_transfers() const { return !jobs_.empty(); }
  [[nodiscard]] bool has_work_for(const Address& other) const {
    return (has_transfers() || expected_ > 0) &&
           (other.incarnation == presumed_ || node::may_be_for(other, process_, peer()));
  }
  /// The oldest first.
  [[nodiscard]] const JobList<MemberHook>& transfers() const { return jobs_; }
  /// The same process is at that address now. peer() stays as it is.
  void redirect(const Address& peer);
  /// Whose completion this is.
  [[nodiscard]] static Feeder& of(const Completion& completion);

  // Call feed() after each of these.
  void add(std::shared_ptr<Job> job, Instant now) noexcept;
  /// It does not lapse between these two.
  void expect_one() noexcept { ++expected_; }
  void add_expected(std::shared_ptr<Job> job, Instant now) noexcept {
    --expected_;
    add(std::move(job), now);
  }
  void cancel(Job& job) noexcept;
  void abandon(Job& job, Instant now) noexcept;
  void open_gate(Job& job) noexcept;
  /// Abandons every transfer. Gives a job, or null, that is done once none of their pushes can
  /// land.
  [[nodiscard]] std::shared_ptr<Job> quiesce(Duration grace, Instant now);
  void handle_completion(const Completion& completion, Instant now) noexcept;
  void handle_timeout(Instant now) noexcept;

  /// Issues what there is room for.
  void feed(Instant now) noexcept;
  /// When handle_timeout() is next needed.
  [[nodiscard]] Instant deadline() const;
  /// Whether it has been of no use for so long that it can be destroyed.
  [[nodiscard]] bool has_lapsed(Instant now) const { return is_idle() && now >= deadline(); }
  /// Whom the sender takes to be there, or 0. Only a transfer's outcome changes that.
  [[nodiscard]] std::uint64_t presumed() const { return presumed_; }
  void presume(std::uint64_t process) noexcept { presumed_ = process; }
  void put_off_lapse(Instant now) noexcept { used_at_ = now; }
  /// Unless a write is in doubt.
  void lapse_if_idle() noexcept;

  /// Ends every transfer. The completions that this leaves must not be handled.
  /// To close, it hangs up, is given the completions which that brings, and then ends its jobs.
  void hang_up() noexcept { endpoint_.close(); }
  void handle_last_completion(const Completion& completion) noexcept { take_issued(completion); }
  void close() noexcept;

 private:
  enum class State : std::uint8_t { fresh, sound, draining, broken, resetting };
  enum class Kind : std::uint8_t { pages, notification, ticket, renewal, greeting, probe };

  struct Issued {
    Kind kind = Kind::greeting;  ///< A greeting is a first ping or a reset. It has no job.
    Job* job = nullptr;
    Batch batch{};
    Instant at{};
    bool pulls = false;
    bool announces = false;  ///< Its pages are followed by the job's notification.
  };

  [[nodiscard]] bool is_idle() const {
    return jobs_.empty() && expiring_.empty() && issued_.empty() && expected_ == 0;
  }

  // feeder_issue.cpp.
  template <typename Call>
  bool issue(const Issued& issued, const Call& call) noexcept;
  void issue_reset() noexcept;
  bool issue_next(Job& job, Instant now) noexcept;
  [[nodiscard]] Status send_pages(Job& job, Tag tag, Instant now);
  [[nodiscard]] Status send_puts(Job& job, Tag tag, Batch& batch);
  template <typename Operation>
  [[nodiscard]] Status send_gets(Job& job, Tag tag, Batch& batch, std::vector<Operation>& gets,
                                 Instant now);
  void pause(Job& job, Instant until) noexcept;
  void handle_barred(Job& job, Instant now) noexcept;
  [[nodiscard]] bool may_announce_with_pages(const Job& job) const;
  void end_pauses(Instant now) noexcept;

  // feeder_answers.cpp.
  Issued take_issued(const Completion& completion) noexcept;
  void handle_answer(const Issued& issued, const Completion& completion, Instant now) noexcept;
  void handle_pages(const Issued& issued, Errc status, Instant now) noexcept;
  void handle_no_answer(const Issued& issued) noexcept;
  void handle_device_failure(Job& job, Instant now) noexcept;
  void handle_greeted(bool devices_are_quiet, Instant now) noexcept;

  // feeder_outage.cpp.
  void handle_error(const Issued& issued, Errc code) noexcept;
  void handle_failure(Instant now) noexcept;
  void outlast_device(Instant now) noexcept;
  void shorten_deadlines() noexcept;
  void note_progress(std::uint64_t landed_bytes) noexcept;
  void clear_silence() noexcept;
  void begin_outage(Instant now) noexcept;
  void end_expired() noexcept;
  [[nodiscard]] bool has_expired_job() const;
  /// A job that waits for anything but the peer must still learn of its silence.
  [[nodiscard]] bool must_probe() const {
    return state_ == State::sound && issued_.empty() && (gated_ > 0 || !paused_.empty());
  }

  // feeder.cpp.
  void advance(Job& job) noexcept;
  void reset_for_abandoned(Instant now) noexcept;
  void finish(Job& job) noexcept;
  void follow_priorities() noexcept;
  void report(Job& job) noexcept;
  void report_expiring() noexcept;
  void fail_all(const Error& error) noexcept;
  [[nodiscard]] Error explain(Errc code, std::string_view detail = {}) const noexcept;

  Endpoint endpoint_;
  const node::LaneMeter& meter_ = node::LaneMeter::of(endpoint_);
  std::optional<Address> redirected_;
  const bool pinned_;
  std::uint64_t process_;  // Unless it is pinned, whoever last answered a greeting.
  std::uint64_t presumed_;
  Shared& shared_;
  const std::uint64_t writer_ = shared_.next_writer++;
  State state_ = State::fresh;
  Error failure_{Errc::peer_failed};  // The latest.
  bool writes_in_doubt_ = false;
  node::FailedWrites::Sender failed_writes_{*shared_.failed_writes};  // Those that are reported.
  Instant reset_at_ = kNever;     // If a device has broken it. Otherwise it resets at once.
  bool needs_reset_ = false;      // For a job that has outlasted a device's pause.
  std::uint64_t cut_weight_ = 0;  // So much must land before the next reset for an abandoned job,
  Instant abandon_at_ = kNever;   // unless by then the endpoint has got no further
  std::uint32_t advances_ = 0;    // than this, as in FailureReport.

  JobList<MemberHook> jobs_;
  std::array<std::size_t, kPriorities> jobs_by_priority_{};
  JobList<MemberHook> expiring_;  // Until a reset succeeds, or:
  Instant expiring_until_ = kNever;
  std::size_t expected_ = 0;
  Backlog backlog_;
  JobList<QueueHook> paused_;  // Before they try again for a ticket, or to enter the ledger.
  Instant paused_until_ = kNever;
  Window window_;
  StandingTicket standing_;
  Announcer announcer_;
  std::deque<Issued> issued_;  // Completions come in this order.
  std::size_t issued_pulls_ = 0;

  Recovery recovery_;
  Recovery::Failure last_failure_;  // The latest.
  JobsByExpiry by_expiry_;          // All of them, during an outage.
  Instant outage_at_ = kNever;      // If a reset that cut a silence short has no answer by then.
  Instant cut_at_{};                // When it did.
  bool has_been_silent_ = false;    // Since the last progress.
  // After a stall, only a batch as large as this is progress. Small ones may pass all the while.
  std::uint64_t stalled_bytes_ = 0;
  std::size_t gated_ = 0;
  Instant probe_at_{};
  Instant used_at_{};
};

}  // namespace stile::handoff
