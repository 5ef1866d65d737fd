// What an endpoint knows of its peer's lanes: the address that it was given, and what
// handshakes have told it since. Who may answer at them is for PeerIdentity to say.
//
// An endpoint that was given one lane, or all that its peer has or once had, follows what the
// peer says its lanes are. Any other address is a choice of lanes, or of relays, and is kept to.
#pragma once

#include <optional>
#include <vector>

#include "lanes/handshake.hpp"
#include "node/peers/peer_identity.hpp"
#include "node/ports/port_table.hpp"
#include "protocol/ids.hpp"
#include "stile/address.hpp"
#include "values/compact_vector.hpp"

namespace stile::node {

/// A peer's lanes, and the protocol's labels for them. LaneId 0 is always the first lane that
/// was given, since its hello leaves before the peer has said which lane that is. It trades
/// places with the peer's first. Every other LaneId is the peer's own number for the lane.
struct Layout {
  Address address;
  unsigned first_given = 0;  ///< Its place in `address`.
  /// Where it is dialled: as it was given, though the peer may advertise it otherwise, until the
  /// peer's card is renumbered.
  SocketAddress anchor{};
  /// The anchor is waited for, and `address` is the peer's with that lane added.
  bool lacks_anchor = false;
  /// So many lanes at the end are not the process's. They were given, and the peer may return
  /// there.
  std::uint8_t restored = 0;
  /// That process may be a neighbour, so to have its lanes is no sign of being the peer.
  bool is_presumed = false;

  /// From a LaneId to a place in `address`, or back.
  [[nodiscard]] unsigned trade(unsigned at) const {
    if (at == 0) return first_given;
    return at == first_given ? 0 : at;
  }
  /// By LaneId.
  [[nodiscard]] std::vector<bool> fallbacks() const;
};

/// Under the endpoint's lock, except original(), claim() and expected().
class PeerLanes {
 public:
  enum class Purpose : std::uint8_t {
    work,      ///< Its handles are good at one node alone, so the wrong one can do none of it.
    transfer,  ///< Likewise, and all of it is for the process that the address names.
    question,  ///< Any node could answer, so it must be clear that the right one has.
    address,   ///< The question of what its lanes are. They are not followed.
    notice,    ///< Work for a process that is probably dead. Logs and metrics leave it out.
    farewell,  ///< A drain's call. It is pinned as a transfer is, and no drain waits for it.
  };

  /// With a `claim`, only a node that has claimed that name will do.
  explicit PeerLanes(Address given, Purpose purpose = Purpose::work, lanes::NameDigest claim = {});

  /// Before the first dial. Any other process is then as one that has replaced it.
  void expect(protocol::Incarnation peer) { expected_ = peer; }
  [[nodiscard]] protocol::Incarnation expected() const { return expected_; }
  /// The process that a new endpoint is pinned to, if any.
  [[nodiscard]] protocol::Incarnation named() const {
    return expected_ != protocol::Incarnation::unknown
               ? expected_
               : protocol::Incarnation{original_.incarnation};
  }

  /// The process that it wants even across resets, if there is one.
  [[nodiscard]] protocol::Incarnation sole_owner() const {
    const bool is_pinned = purpose_ == Purpose::transfer || is_farewell();
    return is_pinned ? named() : protocol::Incarnation::unknown;
  }

  /// For the same purpose and claim, with nothing learnt.
  [[nodiscard]] PeerLanes afresh(const Address& given) const {
    return PeerLanes(given, purpose_, claim_);
  }

  /// Before the first dial. One lane that was given alone may be tried from each of our ports.
  /// Only an answer at that socket shows whose it is now, so other lanes wait for that, or for a
  /// handle that says whom the work is for.
  void guess(const PortStates& own);

  /// What it was made with. These never change.
  [[nodiscard]] const Address& original() const { return original_; }
  [[nodiscard]] const lanes::NameDigest& claim() const { return claim_; }
  [[nodiscard]] bool is_unreported() const { return purpose_ == Purpose::notice; }
  [[nodiscard]] bool is_farewell() const { return purpose_ == Purpose::farewell; }
  [[nodiscard]] bool is_question() const {
    return purpose_ == Purpose::question || purpose_ == Purpose::address;
  }
  /// The original, or what it was last redirected to. It is what a successor must match.
  [[nodiscard]] const Address& given() const { return redirected_ ? *redirected_ : original_; }
  /// How often it has been redirected. It wraps.
  [[nodiscard]] std::uint16_t redirects() const { return redirects_; }
  /// The lanes that are in use: as given or guessed, until the peer has said otherwise.
  [[nodiscard]] const Address& address() const {
    return layout_.address.lanes.empty() ? original_ : layout_.address;
  }
  [[nodiscard]] const SocketAddress& name() const { return address().lanes.front().socket; }

  /// What this node can dial of the address that the peer has told: none of it if the peer has only
  /// been reached through relays, and no loopback lane of another machine. Failing that, given().
  [[nodiscard]] Address within_reach(Address told) const;

  /// The lane's place in address(), and the lane at a place.
  [[nodiscard]] unsigned number(protocol::LaneId lane) const { return layout_.trade(raw(lane)); }
  [[nodiscard]] protocol::LaneId lane(unsigned number) const {
    return protocol::LaneId{static_cast<std::uint8_t>(layout_.trade(number))};
  }
  [[nodiscard]] std::vector<bool> fallbacks() const {
    return Layout{address(), layout_.first_given}.fallbacks();
  }
  [[nodiscard]] const SocketAddress& socket(protocol::LaneId lane) const;
  [[nodiscard]] lanes::Sought sought(protocol::LaneId lane, protocol::Incarnation process) const;

  /// Of a node that has admitted a dial. `is_self` says that it is this very node.
  [[nodiscard]] Match match(protocol::LaneId lane, const lanes::Answerer& answerer,
                            bool is_self) const;
  /// It has the name, or every lane, that the application gave.
  [[nodiscard]] bool is_as_given(protocol::LaneId lane, const lanes::Answerer& answerer) const;
  /// Of one that has been accepted. Gives the layout to adopt, if it is new.
  [[nodiscard]] std::optional<Layout> hear(protocol::LaneId lane, const lanes::Answerer& answerer);
  /// That process is wanted. Gives the layout to adopt, if its own has given way to another's.
  [[nodiscard]] std::optional<Layout> recall(protocol::Incarnation process);
  /// Another process may be wanted. Gives the layout to adopt, if the present one lacks some of the
  /// lanes that were given. It keeps its own, since its process may still answer.
  [[nodiscard]] std::optional<Layout> restore_given(bool is_presumed) const;
  /// Lanes have been restored only because the process was silent.
  [[nodiscard]] bool has_restored_for_silence() const {
    return layout_.restored > 0 && !layout_.is_presumed;
  }
  /// The layout to adopt once it answers again.
  [[nodiscard]] Layout without_restored() const;
  /// Whether that process has told it its lanes, or another endpoint's have been taken for them.
  [[nodiscard]] bool is_laid_out_for(protocol::Incarnation process) const {
    return laid_out_for_ == process;
  }
  /// An earlier endpoint with the same address has learnt that process's lanes, and the caller is
  /// about to adopt them.
  void inherit(protocol::Incarnation process);
  /// It was given one lane, and has yet to hear of the others.
  [[nodiscard]] bool awaits_lanes() const { return follows_ && guessing_; }
  /// That process is wanted, and has told another endpoint its lanes. Gives the layout to adopt, if
  /// the one that was given is among them.
  [[nodiscard]] std::optional<Layout> borrow(protocol::Incarnation process, const Address& told);
  void adopt(Layout&& layout) noexcept;
  /// Of what afresh() gave. If this throws, nothing has changed.
  void adopt(PeerLanes&& fresh);

 private:
  /// How a process was reached before another answered.
  struct Former {
    protocol::Incarnation process{};
    SocketAddress alias;
    Layout layout;
  };
  static constexpr std::size_t kMostFormers = 4;

  void turn_to(protocol::Incarnation process);
  [[nodiscard]] const SocketAddress& first() const { return given().lanes.front().socket; }
  /// The given lanes. Those of a lone one are what its first process had.
  [[nodiscard]] const Address& lasting() const;
  /// address(), without those that have been restored.
  [[nodiscard]] Address learnt() const;
  [[nodiscard]] bool is_lone() const { return given().lanes.size() == 1; }
  [[nodiscard]] std::optional<Layout> lay_out(bool at_anchor,
                                              const lanes::Answerer& answerer) const;

  const Address original_;
  std::shared_ptr<const Address> redirected_;  // Mostly null, which keeps idle endpoints small.
  const Purpose purpose_;
  const lanes::NameDigest claim_;
  bool follows_;
  bool guessing_ = false;  // No handshake has yet borne the layout out.
  bool met_directly_ = false;
  std::uint16_t redirects_ = 0;
  SocketAddress alias_;  // Who last answered at the anchor, if that is not its own.
  protocol::Incarnation expected_ = protocol::Incarnation::unknown;
  Layout layout_;  // It has no address while that is the original.
  protocol::Incarnation laid_out_for_ = protocol::Incarnation::unknown;
  CompactVector<Former> formers_;  // The first, and the latest few.
};

}  // namespace stile::node
