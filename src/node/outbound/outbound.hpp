// An endpoint inside the node: the protocol's Origin, the lock around it, and the
// task that feeds it what the application submits and what the clock says.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "node/admission/endpoint_turn.hpp"
#include "node/completions.hpp"
#include "node/context.hpp"
#include "node/outbound/failure_report.hpp"
#include "node/outbound/issue_times.hpp"
#include "node/outbound/key_witness.hpp"
#include "node/outbound/lane_meter.hpp"
#include "node/outbound/lane_reply.hpp"
#include "node/outbound/outbound_health.hpp"
#include "node/outbound/submission_queue.hpp"
#include "node/peers/peer_lanes.hpp"
#include "node/unwinding.hpp"
#include "protocol/origin.hpp"
#include "values/compact_vector.hpp"

namespace stile::node {

class Stager;

class Outbound final : public Task, public std::enable_shared_from_this<Outbound> {
 public:
  /// The Origin, locked. Letting go of it acts on whatever it has asked for.
  /// Letting go by an exception fails it, before any other thread can see it half changed.
  class Access {
   public:
    /// `running` is the channel whose task this is, which needs no waking: it is
    /// told through `*woken` instead.
    explicit Access(Outbound& outbound, const protocol::OriginChannel* running = nullptr,
                    bool* woken = nullptr);
    Access(Outbound& outbound, std::adopt_lock_t /*locked*/) : outbound_(outbound) {}
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;
    ~Access();

    protocol::Origin* operator->() const { return &outbound_.origin_; }
    [[nodiscard]] PeerLanes& peer_lanes() const { return outbound_.lanes_; }
    /// Whom a dial asks for.
    [[nodiscard]] lanes::Sought sought(protocol::LaneId lane) const;
    /// A node has admitted a dial. If it is taken for the peer, its lanes are followed.
    [[nodiscard]] bool meet(const protocol::OriginChannel& channel,
                            const lanes::Answerer& answerer) const;
    /// As the Origin's, ahead of that, if meet() is sure to take that process for the peer.
    void greet_with_work(protocol::OriginChannel& channel, protocol::Incarnation who,
                         const protocol::wire::Preview& preview, Instant now) const;
    /// As PeerIdentity's.
    void note_refusal(protocol::LaneId lane) const;
    /// Pairs the peer's lanes with our ports as they are now.
    void pair(const PortStates& own) const {
      outbound_.partners_.update(outbound_.pairing(own), outbound_.origin_);
    }
    [[nodiscard]] ports::Partner partner(protocol::LaneId lane) const {
      return outbound_.partners_[raw(lane)];
    }
    [[nodiscard]] Partners& partners() const { return outbound_.partners_; }
    /// True once in half a minute. The kernel may forget a neighbour after a whole one.
    [[nodiscard]] bool is_time_to_knock(Instant now) const {
      const auto period =
          static_cast<std::uint16_t>(now.time_since_epoch() / std::chrono::seconds(30) + 1);
      return std::exchange(outbound_.knocked_in_, period) != period;
    }
    [[nodiscard]] Peer& peer() const { return *outbound_.peer_; }
    [[nodiscard]] Urgency urgency(Instant now) const {
      return {.timed = true, .overdue = outbound_.origin_.is_overdue(now)};
    }
    /// For a lane that is about to take work.
    void top_up() const;
    void note_lane_error(protocol::LaneId lane, std::string_view message,
                         LaneReply reply = LaneReply::refusal) const noexcept;
    void note_read(const protocol::OriginChannel& channel) const {
      outbound_.health_.observe(channel, outbound_.origin_.counters());
      if (channel.is_up()) {
        outbound_.identity_.note_heard(
            channel.proved, std::max(outbound_.origin_.proved_at(), channel.dial.greeted_at()));
      }
      if (outbound_.turn_)
        outbound_.turn_->handle_read(
            channel, [&] { return EndpointTurn::card_of(peer_lanes().socket(channel.lane)); });
      if (outbound_.lanes_.has_restored_for_silence()) outbound_.drop_restored_lanes(channel);
    }
    void note_connected(const SocketAddress& to, Duration took, Duration round_trip,
                        Instant now) const {
      if (outbound_.turn_ && !to.is_loopback())
        outbound_.turn_->handle_connected(EndpointTurn::card_of(to), took, round_trip, now);
    }
    void note_closing(const protocol::OriginChannel& channel, Instant now) const {
      if (outbound_.turn_ && !channel.is_closed()) outbound_.turn_->handle_hang_up();
      if (outbound_.origin_.may_be_overtaken(channel)) return;  // The later dial will tell.
      outbound_.health_.note_closing(channel, outbound_.lane_error(raw(channel.lane)), now);
    }

   private:
    void wake(protocol::OriginChannel& channel, Signals& signals) const;

    Outbound& outbound_;
    const protocol::OriginChannel* running_ = nullptr;
    bool* woken_ = nullptr;
    Unwinding unwinding_;
  };

  [[nodiscard]] static std::shared_ptr<Outbound> open(std::shared_ptr<Context> context,
                                                      PeerLanes peer,
                                                      std::shared_ptr<Completions> completions);
  Outbound(std::shared_ptr<Context> context, PeerLanes peer, const std::vector<bool>& fallbacks,
           std::shared_ptr<Completions> completions);
  ~Outbound() override;

  template <typename Make>
  [[nodiscard]] Status submit(Command::Kind kind, bool tagged, std::size_t count, const Make& make,
                              Luggage luggage = {}) {
    if (!tagged && submissions_.is_soft() && kind == Command::Kind::request) {
      return fail(Errc::invalid_argument,
                  "with soft refusals an operation needs a tag, or its refusal would go unseen");
    }
    if (tagged && completions_->is_full()) return fail(Errc::try_again);
    std::optional<Completions::Place> place;
    if (tagged) place.emplace(*completions_);
    const Result<bool> first = submissions_.push(kind, count, make, luggage);
    if (!first) return tl::unexpected(first.error());
    if (place) place->keep();
    if (*first && !(is_a_block(count, make) && start_lanes())) wake();
    return {};
  }

  /// For a chore. A small put is read under the lock, so a slow page can keep that for any time.
  /// Rather than wait, it throws HeldUp.
  [[nodiscard]] Access visit() {
    if (!mutex_.lock_unless_stuck()) throw HeldUp();
    return {*this, std::adopt_lock};
  }

  /// Before the endpoint is given out.
  void make_soft() {
    const std::lock_guard lock(mutex_);
    submissions_.make_soft();
    origin_.make_soft();
  }
  void assume(Buffers buffers) { buffers_.store(buffers, std::memory_order_relaxed); }
  [[nodiscard]] Buffers buffers() const { return buffers_.load(std::memory_order_relaxed); }
  void set_priority(Priority priority) { priority_.store(priority, std::memory_order_relaxed); }
  [[nodiscard]] Priority priority() const { return priority_.load(std::memory_order_relaxed); }
  [[nodiscard]] SubmissionQueue& submissions() { return submissions_; }
  [[nodiscard]] Status redirect(const Address& peer);
  void close() noexcept;
  /// True, once, if closing has cancelled work of which no completion tells.
  [[nodiscard]] bool take_dropped_work() { return has_dropped_work_.exchange(false); }

  [[nodiscard]] const Address& peer() const { return lanes_.original(); }
  [[nodiscard]] const lanes::NameDigest& claim() const { return lanes_.claim(); }
  [[nodiscard]] bool is_unreported() const { return lanes_.is_unreported(); }
  [[nodiscard]] bool is_farewell() const { return lanes_.is_farewell(); }
  [[nodiscard]] bool is_question() const { return lanes_.is_question(); }
  [[nodiscard]] protocol::Incarnation expected() const { return lanes_.expected(); }
  [[nodiscard]] protocol::Incarnation last_met() const;
  [[nodiscard]] FailureReport failure_report() const;
  [[nodiscard]] Absence absence(std::span<const SocketAddress> ignored) const;
  void set_patience(Duration silence);
  /// The one that it works with, unless that may be only a neighbour of the peer. Else unknown.
  [[nodiscard]] protocol::Incarnation sure_process() const;
  [[nodiscard]] Context& context() const { return *context_; }
  [[nodiscard]] Counters counters() const;
  [[nodiscard]] std::uint64_t fallback_bytes() const;
  [[nodiscard]] EndpointSnapshot describe() const;
  void add_to(Snapshot& totals) const;
  [[nodiscard]] const LaneMeter& meter();

  Next run(std::uint32_t events) override;
  Instant put_off_timer(Instant at) noexcept override;
  bool trims_at(Instant at) noexcept override;

 private:
  /// Enough for several lanes, and little enough to be cut up in a few microseconds.
  template <typename Make>
  [[nodiscard]] static bool is_a_block(std::size_t count, const Make& make) {
    if (count > 256) return false;
    std::uint64_t bytes = 0;
    for (std::size_t at = 0; at < count; ++at)
      bytes += std::min<std::uint64_t>(make(at).length, 1U << 30U);
    return bytes >= 512 << 10 && bytes <= 16 << 20;
  }
  [[nodiscard]] bool start_lanes() noexcept;
  [[nodiscard]] bool wind_up();

  // With the lock held.
  bool ingest(Instant now);
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool take(Command& command);
  void issue(protocol::Request& request);
  [[nodiscard]] bool has_bare_key(const protocol::Request& request) const;
  void refuse(const Command& command);
  [[nodiscard]] Instant awaits_admission_since() const {
    return turn_ ? turn_->held_since() : kNever;
  }
  void start_work(Instant now, Instant issued_at = kNever);
  void keep_time(Instant now);
  void judge_pace(Instant now);
  void turn_to_watch(Peer& peer);
  /// Whose answers to other endpoints put its deadline off. Unknown for anybody's.
  [[nodiscard]] protocol::Incarnation awaited() const;
  void heed_peer(Instant now);
  /// Those that have turned its dials away in the present silence, so that a sign by them is no
  /// reason to wait.
  [[nodiscard]] protocol::Watch::Lanes refused_lanes() const;
  // outbound_ports.cpp.
  void heed_port_records(Instant now);
  void share_findings() noexcept;
  /// Whose work it has, if that is known.
  [[nodiscard]] protocol::Incarnation owner() const;
  /// That process, or else the pinned one.
  [[nodiscard]] protocol::Incarnation wanted() const;
  void recall_lanes();
  void borrow_lanes();
  void restore_lanes();
  void drop_restored_lanes(const protocol::OriginChannel& read);
  [[nodiscard]] bool presumes_pin() const;
  void turn_to(Layout layout);
  [[nodiscard]] PeerIdentity::Situation situation() const;
  void note_candidates();
  /// Takes a Layout, or a whole PeerLanes.
  template <typename Lanes>
  void adopt(Lanes lanes);
  void publish_outcomes() noexcept;
  void update_meter() noexcept;
  [[nodiscard]] std::string_view lane_error(std::size_t lane, Instant since = {}) const;
  [[nodiscard]] bool was_silent(std::size_t lane) const;
  [[nodiscard]] Error explain(const protocol::Origin::Failure& failure) const noexcept;
  [[nodiscard]] std::vector<ports::Partner> pairing(const PortStates& own) const;

  const std::shared_ptr<Context> context_;
  const std::shared_ptr<Completions> completions_;
  Instant timer_ = kNever;  // Under the lock.
  [[no_unique_address]] SubmissionQueue submissions_;
  // Under the lock. It fills the queue's last cache line, which I/O threads write.
  struct LaneError {
    std::string message;
    Instant at{};
    LaneReply reply = LaneReply::none;
    std::uint8_t hang_ups = 0;  // In the present silence.
  };
  CompactVector<LaneError> lane_errors_;  // By LaneId, up to the last that has had one.

  alignas(64) [[no_unique_address]] mutable Mutex mutex_;
  bool attending_ : 1 = false;  // Lanes look at the submissions, and nobody is woken for them.
  bool held_back_ : 1 = false;  // The origin was full, and nobody is woken for submissions either.
  bool completed_ : 1 = false;  // Since the lock was taken.
  bool flooded_ : 1 = false;    // Its buffers have grown large since they were last freed.
  bool had_work_at_close_ : 1 = false;
  bool failure_published_ : 1 = false;
  std::atomic<bool> has_dropped_work_{false};
  bool closed_ = false;
  bool closing_ = false;  // It counts in Context::closing_endpoints.
  bool among_trains_ = false;
  std::atomic<Priority> priority_{Priority::normal};  // For any thread.
  PeerLanes lanes_;
  [[no_unique_address]] PeerIdentity identity_{lanes_.named()};
  std::uint32_t taken_ = 0;  // Of `commands_`.
  protocol::Origin origin_;
  std::uint64_t resets_ = 0;
  std::unique_ptr<EndpointTurn> turn_;  // Apart, since most endpoints are idle.
  std::unique_ptr<LaneMeter> meter_;    // If it is for transfers.
  std::unique_ptr<Stager> stager_;      // From the first request that has a device.
  // A page of the submissions. It outlasts ingest() only if the origin has failed, and
  // then those from `taken_` on have yet to be given to it.
  std::vector<Command> commands_;
  Instant trim_at_ = kNever;
  std::uint64_t taken_ever_ = 0;
  IoThread* last_woken_ = nullptr;  // The thread of a lane that has been given something to do.
  IssueTimes issue_times_;
  KeyWitness witness_;
  std::shared_ptr<Peer> peer_ = context_->peers.at(lanes_.address());
  Partners partners_;
  [[no_unique_address]] OutboundHealth health_;
  std::atomic<Buffers> buffers_{Buffers::anywhere};
  std::uint16_t starved_lanes_ = 0;  // A bit for each whose error there was no memory to note.
  std::atomic<std::uint16_t> announcing_{0};  // Threads that are about to ring the doorbell.
  std::uint16_t knocked_in_ = 0;              // Which half minute of the clock, plus one.
};

}  // namespace stile::node
