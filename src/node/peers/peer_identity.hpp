// Which process may answer an endpoint's dials.
//
// Nothing shows that a process is dead, or that another is its restart, so neither is inferred.
// The endpoint is *pinned* to one process, and a lane that reaches another is down. The pin moves
// only once that process is *lost*: every lane refuses or leads elsewhere, or it has been silent
// for too long. A lost process may well be alive. The Origin sees to it that this costs no data.
//
// The opposite can be known: a node that answered before the pinned process last spoke is a
// *bystander*, and not its restart. That it still answers on the same lane shows nothing.
#pragma once

#include <cstdint>

#include "protocol/ids.hpp"
#include "stile/error.hpp"
#include "values/compact_vector.hpp"
#include "values/time.hpp"

namespace stile::node {

/// How well a node that has admitted a dial fits the address. The worst comes first.
enum class Match : std::uint8_t {
  none,
  unconfirmed,  ///< It counts only if a second lane leads to it.
  weak,         ///< Or once the other lanes have had their chance.
  foreign,      ///< Likewise. It lacks some of the lanes, and has hosts of its own.
  partial,
  whole,  ///< It lists every lane.
};

/// Under the endpoint's lock.
// NOLINTNEXTLINE(bugprone-exception-escape): a move throws only between unequal allocators
class PeerIdentity {
 public:
  /// For so long a weak match waits for the other lanes. By then a silent one has been redialled.
  static constexpr Duration kHeadStart = std::chrono::milliseconds(500);
  /// For so long a reset waits for a silent process. The rest of its two seconds is a successor's.
  static constexpr Duration kResetPrefersFor = std::chrono::milliseconds(1500);

  /// What the endpoint is doing.
  struct Situation {
    protocol::Incarnation owner{};  ///< Whose work it has, if that is known.
    bool is_bound = false;          ///< Work has been sent to that process since the last reset.
    bool is_resetting = false;
    bool is_patient = false;  ///< Silence does not lose the owner, however long it lasts.
    /// Another endpoint has just met it on every lane, in place of the pinned process.
    protocol::Incarnation known_successor{};
    unsigned lanes = 0;  ///< A bit for each LaneId that this node can dial.
    Instant silent_since{};
    Duration excused_for{};  ///< By so much our own delays have put that off.
    Instant now{};
    Instant dialled_at = kNever;  ///< When the dial that is being judged began.

    /// A restart cannot fail it, and only silence can.
    [[nodiscard]] bool takes_a_successor() const {
      return is_resetting && !is_patient && !is_bound;
    }
  };

  enum class Verdict : std::uint8_t {
    accept,
    decline,   ///< The lane is down.
    replaced,  ///< So it is, and the work fails: its process is lost, and this one cannot have it.
  };

  /// `named` is the incarnation in the endpoint's address. It is unknown for typed text.
  explicit PeerIdentity(protocol::Incarnation named)
      : pin_(named), is_typed_(named == protocol::Incarnation::unknown) {}

  [[nodiscard]] protocol::Incarnation pin() const { return pin_; }
  /// It got the pin with only some of the lanes, so it may be a neighbour.
  [[nodiscard]] bool is_presumed() const { return is_presumed_; }
  [[nodiscard]] bool was_nowhere() const { return was_nowhere_; }

  /// Some lane has refused or led elsewhere, and none to the pinned process.
  [[nodiscard]] bool is_missing() const { return !findings_.empty() && lanes_to(pin_) == 0; }
  /// And at least half of them have.
  [[nodiscard]] bool is_mostly_nowhere(const Situation& situation) const;

  /// Every lane has led to the pinned process.
  [[nodiscard]] bool holds_every_lane(const Situation& situation) const {
    return (situation.lanes & ~unsigned{held_lanes_}) == 0;
  }

  /// `who` has admitted a dial on that lane. Behind a relay, it cannot say which lanes are its own.
  [[nodiscard]] Verdict judge(protocol::LaneId lane, protocol::Incarnation who, Match match,
                              const Situation& situation, bool is_relayed = false);
  /// Nothing listens at that lane, or a node that does not answer to the address.
  void note_refusal(protocol::LaneId lane, const Situation& situation);
  /// `who` has answered what was asked then, on a connection that had been accepted. When an answer
  /// is read says nothing, since it may have waited for our thread while its process was stopped.
  void note_heard(protocol::Incarnation who, Instant asked_at) {
    if (who != pin_) return;
    was_nowhere_ = false;
    if (!findings_.empty() || !bystanders_.empty()) note_bystanders(asked_at);
  }
  /// Lanes are dialled at other sockets from now on.
  void note_other_lanes() noexcept { findings_.clear(); }
  /// The endpoint has failed.
  void note_failure(Errc code, const Situation& situation) noexcept;

  /// A node that matches the address has been declined in the present silence.
  [[nodiscard]] bool has_candidate(const Situation& situation) const;
  /// A bit for each that has neither refused nor led to another node.
  [[nodiscard]] unsigned untried_lanes(const Situation& situation) const;
  /// The other process to which they have all led, or unknown.
  [[nodiscard]] protocol::Incarnation on_every_lane(const Situation& situation) const;
  [[nodiscard]] bool has_declined_any() const;
  /// Its dials are answered, and to no avail, so other endpoints' luck is no reason to wait.
  [[nodiscard]] bool is_turned_away(const Situation& situation) const;
  /// The endpoint's reset would take that node, but first waits for a silent lane.
  [[nodiscard]] bool keeps_candidate_waiting(const Situation& situation) const {
    return situation.takes_a_successor() && has_candidate(situation) &&
           situation.now - situation.silent_since < kResetPrefersFor;
  }

 private:
  /// Where a lane led when it was last dialled.
  struct Finding {
    protocol::Incarnation who{};  // Unknown for a refusal.
    protocol::LaneId lane{};
    Match match = Match::none;
    bool is_outlived = false;  // Of a bystander: the pinned process is known to have run since.
    Instant at{};
  };

  void note(const Finding& finding, const Situation& situation);
  void note_bystanders(Instant alive_at);
  void accept(protocol::LaneId lane, protocol::Incarnation who, Instant dialled_at);
  [[nodiscard]] bool may_succeed(protocol::Incarnation who, const Situation& situation) const;
  [[nodiscard]] bool is_on_every_lane(const Finding& answer, const Situation& situation) const;
  [[nodiscard]] Verdict decide(const Finding& answer, const Situation& situation) const;
  [[nodiscard]] bool is_lost(protocol::Incarnation process, const Situation& situation) const;
  [[nodiscard]] bool is_good_enough(const Finding& answer, const Situation& situation) const;
  [[nodiscard]] bool has_tried_every_lane(const Situation& situation) const;
  [[nodiscard]] unsigned lanes_to(protocol::Incarnation process) const;
  [[nodiscard]] bool is_confirmed(const Finding& finding) const;

  protocol::Incarnation pin_;
  // When the endpoint last failed, no lane was silent, and two or more led to this partial match.
  protocol::Incarnation reported_{};
  CompactVector<Finding> findings_;    // Since a process was accepted or heard. Mostly empty.
  CompactVector<Finding> bystanders_;  // One for a lane at most.
  Instant newcomer_at_{};         // When a process that is not among the findings last answered.
  std::uint16_t held_lanes_ = 0;  // A bit for each that has led to the pinned process.
  bool is_typed_ : 1;
  bool has_met_ : 1 = false;
  bool is_presumed_ : 1 = false;
  bool fell_silent_ : 1 = false;  // The pinned process has, for two seconds.
  bool was_nowhere_ : 1 = false;  // Since it last spoke, every lane has refused or led elsewhere.
};

}  // namespace stile::node
