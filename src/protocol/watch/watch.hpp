// Promise 6. Whether a peer is silent is decided here and nowhere else, once for all of a node's
// endpoints to that peer (journal/the-new-search.md).
//
// An endpoint whose work is late, or is held by its own node, is a *member*. While there is one,
// the watch asks the peer by datagram: a *question* on one lane, which the process there answers.
// That needs no descriptor and no I/O thread at either end, so overload hardly delays it, and it
// costs a packet where a dial costs eight. A *sign* is such an answer, or one that any endpoint has
// had by TCP. It counts as of when its question left.
//
// A member's *silence* begins with the first question, dial or send that follows both its own start
// and the last sign of the process that it wants. After two seconds of it the peer has failed. Time
// in which the watch did not run, or might not ask (question_budget.hpp), is left out.
//
// It has no sockets, threads or clock. Any thread may use it, with an endpoint's lock held. Nothing
// but its construction takes memory.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <boost/intrusive/list.hpp>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/ids.hpp"
#include "protocol/tuning.hpp"
#include "protocol/waker.hpp"
#include "protocol/watch/question_budget.hpp"
#include "stile/address.hpp"

namespace stile::protocol {

/// The last questions leave as the two seconds end, and their answers are waited for so long.
inline constexpr Duration kLastAnswer = 100ms;
/// While nothing is answered, the lanes take turns so often.
inline constexpr Duration kBetweenQuestions = 125ms;
/// All lanes are asked so long before that too, for a long lane's sake.
inline constexpr Duration kLastCallButOne = 200ms;
static_assert(kMaxLanes <= 16, "a Standing has a bit for each");

class Watch {
 public:
  class Member;
  /// A watch's lanes go by their place in the peer's address, and a member's by LaneId.
  using Lanes = std::bitset<kMaxLanes>;

  class Driver {
   public:
    /// poll() is wanted then. This is called under the watch's lock, and must only set a timer.
    virtual void wake_by(Instant at) noexcept = 0;

   protected:
    ~Driver() = default;
  };

  struct Answer {
    unsigned lane = 0;
    Incarnation process{};
    Instant asked_at{};
    Duration lag{};  ///< How long that process's connections are waiting for its threads.
  };

  /// The budget is its node's, and must outlive it. Without a driver, its owner has to look at
  /// deadline() after every call.
  Watch(std::size_t lanes, QuestionBudget& budget, PeerKey machine = {}, Driver* driver = nullptr)
      : driver_(driver), budget_(budget), machine_(machine), lanes_(lanes) {}

  /// When poll() is wanted, or never.
  [[nodiscard]] Instant deadline() const { return deadline_.load(std::memory_order_relaxed); }
  /// Gives the lanes on which to ask now. All answers that have come must have been handled. If the
  /// call is late, `worked` is how much of the delay went on other watches.
  [[nodiscard]] Lanes poll(Instant now, Duration worked = {});
  void handle_answer(const Answer& answer, Instant now);
  /// The last sign by that lane was that process's, or anybody's if it is unknown.
  [[nodiscard]] bool has_answered_by(unsigned lane, Incarnation process);

 private:
  struct Sign {
    Incarnation process{};
    Instant asked_at{};
  };
  struct Lane {
    Sign by_datagram;
    Sign by_tcp;
    Instant answered_at{};  // When the datagram came.
    Instant asked_at{};
    Instant owed_since = kNever;  // A question that has yet to be answered.
    Duration least_round_trip = Duration::max();
    Instant tried_at{};  // When any endpoint last dialled it.
  };
  struct Entry : boost::intrusive::list_base_hook<> {
    Member* member = nullptr;
  };

  /// What is known of the way to the peer. The further down, the more a question costs others.
  enum class Way : std::uint8_t {
    clear,
    doubtful,  ///< It is long, and has carried nothing by which to tell a queue from distance.
    queued,
    full,  ///< Its queue loses packets.
  };
  /// How it may ask just now.
  struct Pace {
    Duration gap{};           ///< From a sign to a routine question.
    Duration wait{};          ///< From the start of a silence to its first question.
    Duration round_trip{};    ///< That an answer is expected to take.
    Instant cut_at = kNever;  ///< The whole machine has been silent since then.
    Instant heard_at{};       ///< It was last heard from then.
    int tries = 0;            ///< A living peer is all but sure to answer one of so many.
    bool is_asked = false;    ///< As in View.
    bool loses = false;       ///< Likewise.
    bool is_cut = false;      ///< No run of losses explains its machine's silence.
    /// The machine answers through a queue. If nothing comes through, questions cost it nothing.
    bool is_rationed = false;
    /// The way is full, and what its members might dial would be much of what it carries.
    bool is_narrow = false;
  };

  // silence.cpp: when a member's two seconds began, and the verdict.
  /// The later of that member's own start and its last sign. It catches up with the signs.
  [[nodiscard]] Instant base_of(Member& member) const;
  /// Never, if nothing has been asked since.
  [[nodiscard]] Instant start_of(Member& member) const;
  /// Its first member has work from then.
  void take_up(Instant since);
  void note_asking(Instant at);
  void note_sign(Instant asked_at);
  void excuse(Duration away, Instant now);
  /// Gives when to look at it again.
  [[nodiscard]] Instant judge(Member& member, Instant start, const Pace& pace, Instant now);
  /// Has every lane asked as that time nears. Gives when to go on, or nothing once they have been.
  [[nodiscard]] std::optional<Instant> call_by(Instant due, bool may_call, Instant now);
  [[nodiscard]] Instant release_to_dial(Member& member, Instant start, const Pace& pace,
                                        Instant now);
  [[nodiscard]] Instant tried_at_last(Member& member, const Pace& pace) const;
  [[nodiscard]] bool passes_only_datagrams() const;

  // watch.cpp: what is asked, and when.
  void note_standing(const Member& member);
  /// It brings `way_` up to date.
  [[nodiscard]] Pace find_pace(Instant now);
  [[nodiscard]] Instant tend_members(const Pace& pace, Instant now);
  [[nodiscard]] Duration interval(const Pace& pace, Lanes usable) const;
  [[nodiscard]] std::size_t lane_in_turn(Lanes usable) const;
  void wake_searchers();
  void wake_by(Instant at);

  Driver* const driver_;
  QuestionBudget& budget_;
  const PeerKey machine_;
  std::atomic<Instant> deadline_{kNever};
  std::atomic<Instant> proved_at_{};  // The latest sign by TCP.

  std::mutex mutex_;
  std::vector<Lane> lanes_;
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> members_;
  Lanes wanted_;                     // Questions that have yet to leave.
  Instant planned_at_ = kNever;      // Its next poll, while it has members.
  Instant asked_at_{};               // On any lane,
  Instant called_at_{};              // and on all of them at once, as a deadline neared.
  Instant signed_at_{};              // The last sign, of any process,
  Instant owed_since_ = kNever;      // and the first question, dial or send after it.
  Instant presumed_since_ = kNever;  // What stands in for that, while the watch may not ask.
  Instant stepped_at_{};             // What the last step of any handshake answered.
  Instant turn_taken_at_{};
  Instant released_at_{};
  Duration round_trip_{};
  Duration connected_in_{};
  Instant tried_enough_at_{};  // When the last of Pace::tries left.
  Duration lag_{};
  Instant troubled_at_{};
  Instant vain_at_{};
  std::chrono::duration<std::uint16_t, std::milli> expected_queue_{};  // By any member.
  std::atomic<std::uint16_t> load_{0};  // Packets of work, of which the budget is told in batches.
  std::uint8_t at_work_ = 0;            // Members, up to as many as it can count.
  std::uint8_t vain_dials_ = 0;         // In a row, on a way that has shown no trouble.
  std::atomic<bool> has_carried_{false};
  bool has_searchers_ = false;
  std::uint8_t unanswered_ = 0;  // Questions, or calls, since the last sign.
  Way way_ = Way::clear;
  bool has_failed_ = false;  // A member has had the verdict since the last sign.
  bool has_held_work_ : 1 = false;
  bool is_dialling_ : 1 = false;  // Nothing has come back since the last dial.
  bool is_scarce_ : 1 = false;    // Not even work that is at work can be asked about in time.
  bool is_unheard_ : 1 = false;   // Its machine answers through a queue, but never a datagram.
  bool was_cut_ = false;  // Its machine has been silent, since it last answered through a queue.
  bool follows_a_cut_ = false;  // It has again, and this peer has yet to.
  bool awaits_budget_ = false;
  bool answers_ = false;  // A datagram has come back, ever.
};

/// An endpoint's part. It is used under the endpoint's lock, and may not outlive its watch.
class Watch::Member {
 public:
  struct Standing {
    Instant since{};  ///< The later of its work's issue and its own last answer.
    /// From then on it has been dialling or sending itself, or never.
    Instant asking_since = kNever;
    Incarnation wanted{};     ///< If it is unknown, any process will do.
    std::uint16_t lanes = 0;  ///< A bit for each that it has.
    /// By these the peer denies its key or turns its dials away, so no sign is a reason to wait.
    std::uint16_t refused = 0;
    /// A round trip of the queue that its node expects on the way there, or zero.
    std::chrono::duration<std::uint16_t, std::milli> queue{};
    bool is_held = false;   ///< It dials nothing, unless it is released.
    bool is_reset = false;  ///< On every lane the peer's host has ended its last dial.

    bool operator==(const Standing&) const = default;
  };
  struct View {
    struct Lane {
      Instant asked_at{};           ///< The last question.
      Instant owed_since = kNever;  ///< The first that has yet to be answered.
      Instant proved_at{};          ///< The last sign, of any process,
      Instant answered_at{};        ///< and when it came.
      Instant tried_at{};
    };
    std::array<Lane, kMaxLanes> lanes{};
    Instant since{};        ///< When its two seconds began, or now if they have yet to.
    Instant due{};          ///< When they end, or the patience of what waits behind it does.
    Instant signed_at{};    ///< The later of its own start and its last sign.
    Duration round_trip{};  ///< Of the last datagram, or zero if none has ever come back.
    Duration lag{};
    Instant troubled_at{};    ///< The last question that was lost or delayed on a lane that works.
    bool is_sparing = false;  ///< The way may be full.
    /// Its machine answers datagrams through a queue, so the watch asks for less than a dial would.
    bool is_asked = false;
    bool loses = false;       ///< Its queue has been seen to lose packets, or is too deep to tell.
    bool has_failed = false;  ///< Some member has had the verdict, and no sign has come since.
    /// The way is full and narrow, so for this long TCP is left to repeat what that loses. Or zero.
    Duration restraint{};
  };

  Member() { entry_.member = this; }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member() { leave(); }

  /// Before anything else, and whenever its peer has other lanes. The old watch must still exist.
  /// The lane at the place `first` is its LaneId 0, and the other way round.
  void turn_to(Watch& watch, unsigned first, Waker waker);

  [[nodiscard]] bool has_joined() const { return has_joined_; }
  [[nodiscard]] const Standing& standing() const { return standing_; }
  /// Joins, or says what has changed.
  void stand(const Standing& standing, Instant now);
  void leave();

  /// When woken, in this order. True if there is anything to look at.
  [[nodiscard]] bool take_news() { return has_news_.exchange(false, std::memory_order_acquire); }
  /// The verdict.
  [[nodiscard]] bool is_silent();
  /// It is held, and has to dial all the same, since datagrams may not reach its peer.
  [[nodiscard]] bool must_dial() const { return must_dial_.load(std::memory_order_acquire); }

  // These are for one that has joined.
  [[nodiscard]] View look(Instant now);
  /// It will be woken by the next sign. Those lanes are asked, unless they just have been.
  void ask(Lanes lanes, Instant now);
  /// What waits behind it gives up after so much silence, and has a last call of its own.
  void set_patience(Duration silence);
  /// For a dial that no sign has earned. False if any endpoint has had one within that time.
  [[nodiscard]] bool take_turn(Duration spacing, Instant now);
  /// A step that left then has brought nothing, though a later question has been answered.
  void note_vain_dial(Instant dialled_at, Instant now);
  /// An answer has overtaken what it sent by the same lane.
  void note_loss(Instant sent_at, Instant now);

  // These are for any.
  /// When the silence of the member that has waited longest began, or never.
  [[nodiscard]] Instant siblings_silent_since();
  void note_dial(LaneId lane, Instant now);
  /// `round_trip` is the kernel's, or zero.
  void note_connected(LaneId lane, bool is_fallback, Duration round_trip, Instant now);
  /// Its peer's process has spoken in a handshake, in answer to what left then.
  void note_step(Instant asked_at);
  /// That process has answered by TCP what was asked then. It seldom takes a lock. One that is
  /// unknown has only welcomed a reset.
  void note_proof(LaneId lane, Incarnation process, Instant asked_at);
  /// So many bytes of its work have been settled. It seldom takes a lock.
  void note_carried(std::size_t bytes, Instant now);
  /// TCP has delivered some of its bytes then, through a queue that no answer could pass in time.
  void note_delivery(Instant at);

 private:
  friend class Watch;

  /// From a LaneId to a place, or back.
  [[nodiscard]] unsigned trade(unsigned at) const {
    return at == 0 ? first_ : at == first_ ? 0 : at;
  }
  [[nodiscard]] Lanes places() const;
  void wake();

  Watch* watch_ = nullptr;
  Waker waker_;
  bool has_joined_ = false;
  std::uint8_t first_ = 0;
  std::atomic<bool> has_news_{false};
  std::atomic<bool> must_dial_{false};
  // These change under the watch's lock.
  bool awaits_a_sign_ = false;
  Entry entry_;
  Standing standing_;
  Instant owed_since_ = kNever;    // The first question, dial or send since its base.
  Instant seen_start_ = kNever;    // When the watch last ran.
  Instant unseen_since_ = kNever;  // When it was held, until the watch has run.
  Instant not_before_{};           // Its start, with all that is excused left out.
  Instant proved_at_{};            // The last sign that it wants, by TCP
  Instant answered_at_{};          // and by datagram.
  Instant called_at_{};            // The last call for its deadline.
  Instant silent_from_ = kNever;   // The start for which it has had the verdict.
  Duration last_call_after_{};     // From its start. It is sooner than its own only by patience.
};

}  // namespace stile::protocol
