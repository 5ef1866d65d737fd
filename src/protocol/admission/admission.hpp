// Which of a node's endpoints may be at work, while the node is overloaded.
//
// Work that starts regardless makes answers late, late answers make retries, and retries make more
// work. So each kind of work has a window of places, and a line for them. While a window has no
// limit, nothing is counted and nobody comes here for a place.
//
// Any thread may call, with an endpoint's lock held. Nothing here takes memory.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "protocol/admission/base_delays.hpp"
#include "protocol/admission/card_signs.hpp"
#include "protocol/admission/line.hpp"
#include "protocol/admission/losses.hpp"
#include "protocol/admission/peer_count.hpp"
#include "protocol/admission/queued_machines.hpp"
#include "protocol/admission/window.hpp"

namespace stile::protocol {

/// Apart, so that short work never waits for a train's place, nor connected peers for strangers.
enum class Work : std::uint8_t {
  contact,  ///< A first contact with short work, a lookup or a reset.
  train,    ///< One with bulk.
  message,  ///< Short work of an established endpoint. Only a jammed link limits it.
};

/// What one endpoint adds to its node's load.
struct Demand {
  /// Work that waits, or is on its way to a peer that answers: one, or its blocks.
  Work work{};
  std::uint8_t amount = 0;
  /// It is at work beyond its first contact.
  bool is_established = false;
  /// It is making that, and has waited.
  bool is_late_contact = false;

  bool operator==(const Demand&) const = default;
};

/// Whom an endpoint's work is for.
struct Addressee {
  PeerKey peer{};
  PeerKey machine{};
};

/// An endpoint's claim to a place.
class Applicant : public Waiter {
 public:
  enum class State : std::uint8_t { none, waiting, placed };

  Applicant() = default;
  Applicant(const Applicant&) = delete;
  Applicant& operator=(const Applicant&) = delete;

  /// Only its turning from `waiting` to `placed` is another thread's doing.
  [[nodiscard]] State state() const { return state_.load(std::memory_order_acquire); }
  /// What it was last asked for.
  [[nodiscard]] Work work() const { return work_; }

 protected:
  ~Applicant() = default;
  /// It has been placed. This is called under the admission's lock, and must only wake its driver.
  virtual void handle_placed() noexcept = 0;

 private:
  friend class Admission;

  std::atomic<State> state_{State::none};
  Work work_{};
};

class Admission {
 public:
  struct Sample {
    enum class Of : std::uint8_t {
      connect,  ///< As the kernel has measured it. It may be prompt though the peer is far behind.
      answer,   ///< To a hello, a probe or work.
      /// What a bundle takes at a train's pace. A link with a short queue shows that it is
      /// overloaded by loss, and so by this, while its round trips stay short.
      bundle,
    };
    Of of{};
    Work work{};
    Addressee from{};
    PeerKey card{};  ///< That the answer came from.
    Duration took{};
  };

  // These take no lock.
  [[nodiscard]] bool is_limited(Work work) const { return intake(work).is_limited; }
  /// If not, a prompt answer is of little interest.
  [[nodiscard]] bool is_wary(Work work) const { return intake(work).is_wary; }
  [[nodiscard]] Duration timeout(Work work) const { return intake(work).timeout; }
  /// Several peers' kernels have lately been slow to connect, which no busy process can cause.
  [[nodiscard]] bool sees_a_queue(Instant now) const { return now < is_queued_until_.load(); }
  /// They have been since the last limit was set. Otherwise the node or its peers lack cores.
  [[nodiscard]] bool is_limited_by_a_queue(Work work) const {
    return intake(work).limited_since.load() < is_queued_until_.load();
  }
  void change_demand(Demand from, Demand to);

  /// For so long short work allows for an answer, before it asks again or dials another lane.
  /// Zero unless a queue in the network is on the way to that machine, and then it takes no lock.
  [[nodiscard]] Duration grace(PeerKey machine, Instant now);
  /// Answers have shown that `since` then, so the way to that machine is full and not cut.
  [[nodiscard]] bool is_behind_a_queue(Work work, PeerKey machine, Instant since, Instant now);
  /// The applicant must be `none`. It stays so if it needs no place.
  void ask(Applicant& applicant, Work work, Addressee to, Instant now);
  /// From the line, or its place.
  void leave(Applicant& applicant, Instant now);
  /// The same, since its peer says nothing.
  void time_out(Applicant& applicant, Instant now, bool has_connected = false);
  /// Somebody waits for a place.
  [[nodiscard]] bool is_full(Work work) const { return intake(work).is_full; }

  void observe(const Sample& sample, Instant now);
  /// TCP has connected to that card, so long after the dial, whatever was lost meanwhile.
  /// The kernel's `round_trip` is zero if it has none.
  void observe_dial(PeerKey card, Duration took, Duration round_trip, Instant now);
  /// Nothing has come of what was sent to that card `since` then, not even from its kernel. True if
  /// that shows a loss, since the card has answered later questions, from behind a queue.
  [[nodiscard]] bool observe_silence(Work work, PeerKey machine, PeerKey card, Instant since,
                                     Instant now);

 private:
  struct Intake {
    explicit Intake(Duration harmful) : window(kOnset, harmful) {}

    // What the window and the line last came to.
    std::atomic<bool> is_limited{false};
    std::atomic<bool> is_wary{false};
    std::atomic<bool> is_full{false};
    std::atomic<Duration> timeout{};
    std::atomic<Instant> limited_since{};

    std::atomic<int> demand{0};

    Window window;
    QueuedMachines machines;
    Line line;
    Instant found_idle_at{};  // A link that trains wait for, by a connect.
    std::size_t placed = 0;
    std::size_t spare_turns = 0;  // So many more may start, beyond the window.
  };

  [[nodiscard]] Intake& intake(Work work) { return intakes_[static_cast<std::size_t>(work)]; }
  [[nodiscard]] const Intake& intake(Work work) const {
    return intakes_[static_cast<std::size_t>(work)];
  }
  [[nodiscard]] std::optional<Duration> delay_in(const Sample& sample, Instant now);
  [[nodiscard]] PeerKey witness_of(const Sample& sample);
  void note_network(const Sample& sample, Duration delay, Instant now);
  /// To a full queue. A lane that has failed loses them too, but makes no queue.
  [[nodiscard]] bool loses_dials(Instant now) const {
    return setbacks_.were_frequent(Witnesses::kBelievedFor, now) && sees_a_queue(now);
  }
  void note_loss(PeerKey card, Instant asked_at, Instant now);
  [[nodiscard]] bool shows_a_jam(PeerKey late_peer, Instant now);
  [[nodiscard]] bool has_a_clear_lane(PeerKey machine, Instant now) const;
  void note_sign(const Sample& sample, Duration delay, Instant now);
  void remove(Applicant& applicant);
  static void place(Intake& own, Applicant& applicant, const Applicant* asker);
  [[nodiscard]] std::size_t places(Work work) const;
  void serve(Work work, const Applicant* asker, Instant now);

  /// Well beyond the queues that bulk TCP keeps on a healthy link. And a train that needs so
  /// long for a bundle has so little of its link that timeouts rule it.
  static constexpr Duration kOnset = kLapse;
  /// Fewer can all be asked several times a second, on any link that passes work at all.
  static constexpr int kPeersInAJam = 8;
  /// Four such round trips nearly use up the two seconds. Only contacts can wait for that, since
  /// a train dials only once, and so seldom shows loss.
  static constexpr Duration kHarmful = 4 * kLapse;

  std::mutex mutex_;
  std::array<Intake, 3> intakes_{Intake(kHarmful), Intake(kOnset), Intake(kOnset)};  // By Work.
  std::atomic<int> established_{0};
  std::atomic<int> contacts_{0};  // That are late, whether or not their peers answer.
  std::uint64_t connects_ = 0;
  Witnesses queued_;  // Of any queue in the network.
  std::atomic<Instant> is_queued_until_{};
  QueuedMachines queued_machines_;
  CardSigns cards_;
  /// By a hash of the machine: its last card to be prompt that had not lately been late.
  std::array<std::pair<PeerKey, PeerKey>, 512> clear_cards_{};
  Instant late_answer_at_{};          // From any machine,
  Instant late_answers_since_{};      // the first of that spell,
  Instant earlier_late_answer_at_{};  // and the last of the one before.
  PeerCount late_peers_;              // In answering messages.
  BaseDelays bases_;
  PeerKey queued_card_{};    // The last that was found behind a queue,
  Instant queue_seen_at_{};  // and when.
  // Dials that were lost. Each counts in an outage that no queue preceded, since a queue that
  // follows is its backlog.
  Losses setbacks_{0};  // A node may have begun in a jam.
};

}  // namespace stile::protocol
