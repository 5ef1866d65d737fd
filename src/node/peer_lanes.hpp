// What an endpoint knows of its peer: the address that it was given, and what
// handshakes have told it since.
//
// An endpoint that was given one lane, or all that its peer has or once had, follows what the
// peer says its lanes are. Any other address is a choice of lanes, or of relays, and is kept to.
#pragma once

#include <optional>
#include <vector>

#include "lanes/handshake.hpp"
#include "node/peer_board.hpp"
#include "node/port_table.hpp"
#include "protocol/ids.hpp"
#include "stile/address.hpp"
#include "values/time.hpp"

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
    question,  ///< Any node could answer, so it must be clear that the right one has.
    address,   ///< The question of what its lanes are. They are not followed.
  };

  /// The process that the endpoint last met.
  struct Predecessor {
    bool may_yet_write = false;  ///< It was sent a write, whose fate is unknown.
    /// When it last spoke on a connection that is still up, of another lane that is_its_own(). Zero
    /// if there is none.
    Instant heard_at{};
    Instant silent_since{};  ///< Work has had no answer since.
  };

  /// With a `claim`, only a node that has claimed that name will do.
  explicit PeerLanes(Address given, Purpose purpose = Purpose::work, lanes::NameDigest claim = {});

  /// Before the first dial. Any other process is then as one that has replaced it.
  void expect(protocol::Incarnation peer) {
    if (peer != protocol::Incarnation::unknown) last_met_ = expected_ = peer;
  }
  [[nodiscard]] protocol::Incarnation expected() const { return expected_; }

  /// For the same purpose and claim, with nothing learnt.
  [[nodiscard]] PeerLanes afresh(const Address& given) const {
    return PeerLanes(given, purpose_, claim_);
  }

  /// Before the first dial. One lane that was given alone may be tried from each of our ports.
  /// It is never tried by way of other lanes that its node is known to have had: only an answer
  /// at that socket shows whose it is now.
  void guess(const PortStates& own);

  /// What it was made with. These never change.
  [[nodiscard]] const Address& original() const { return original_; }
  [[nodiscard]] const lanes::NameDigest& claim() const { return claim_; }
  /// The original, or what it was last redirected to. It is what says who the peer is.
  [[nodiscard]] const Address& given() const {
    return redirected_.lanes.empty() ? original_ : redirected_;
  }
  /// How often it has been redirected. It wraps.
  [[nodiscard]] std::uint16_t redirects() const { return redirects_; }
  /// The lanes that are in use: as given or guessed, until the peer has said otherwise.
  [[nodiscard]] const Address& address() const { return layout_.address; }
  [[nodiscard]] const SocketAddress& name() const { return address().lanes.front().socket; }

  /// What this node can dial of the address that the peer has told: none of it if the peer has only
  /// been reached through relays, and no loopback lane of another machine. Failing that, given().
  [[nodiscard]] Address within_reach(Address told) const;

  /// Whether the node that answered has said that given() was once the whole of its address.
  [[nodiscard]] bool is_outgrown() const { return outgrown_; }

  /// The lane's place in address(), and the lane at a place.
  [[nodiscard]] unsigned number(protocol::LaneId lane) const { return layout_.trade(raw(lane)); }
  [[nodiscard]] protocol::LaneId lane(unsigned number) const {
    return protocol::LaneId{static_cast<std::uint8_t>(layout_.trade(number))};
  }
  [[nodiscard]] std::vector<bool> fallbacks() const { return layout_.fallbacks(); }
  [[nodiscard]] const SocketAddress& socket(protocol::LaneId lane) const;
  [[nodiscard]] lanes::Sought sought(protocol::LaneId lane) const;

  /// A node has admitted a connection. Says why it is not to be taken for the peer, if it is not.
  [[nodiscard]] Status vet(const SocketAddress& dialled, const lanes::Answerer& answerer);
  /// The same, unless it has proved to be the process last met. Another may be the peer's
  /// successor, but not while the peer lives, nor while a write may yet land at a peer that is not
  /// known to be dead. `waived` is what waives() said when the lane was dialled.
  [[nodiscard]] Status vet_successor(protocol::LaneId lane, const lanes::Answerer& answerer,
                                     const Predecessor& old, Instant now, bool waived = false);
  /// The peer's address may no longer name the process last met, so sought() lets in whoever has
  /// that lane, and only that process is then to be taken.
  [[nodiscard]] bool waives(protocol::LaneId lane) const {
    return (waived_lanes_ & bit(lane)) != 0;
  }
  /// Whether whoever last answered on that lane advertises its socket.
  [[nodiscard]] bool is_its_own(protocol::LaneId lane) const {
    return (own_lanes_ & bit(lane)) != 0;
  }
  /// TCP has connected on that lane. Work has had no answer since `silent_since`.
  void note_connected(protocol::LaneId lane, Instant silent_since, Instant now);
  /// Or it has been refused, so nothing listens there.
  void note_refused(protocol::LaneId lane, Instant silent_since, Instant now);
  /// A connection on that lane has failed, in that way or any other.
  void note_failure(protocol::LaneId lane) { mute_lanes_ &= ~bit(lane); }
  /// One that has been vetted has welcomed the endpoint.
  void note_met(protocol::LaneId lane, const lanes::Answerer& answerer) noexcept;
  /// Whoever has its first lane may be its successor again.
  void note_peer_failed() { forget_neighbour(); }
  /// Of one that has been vetted. Gives the layout to adopt, if it is new.
  [[nodiscard]] std::optional<Layout> hear(protocol::LaneId lane, const lanes::Answerer& answerer);
  void adopt(Layout&& layout) noexcept;
  /// Of what afresh() gave. If this throws, nothing has changed.
  void adopt(PeerLanes&& fresh);

 private:
  using LaneSet = unsigned;  // A bit for each LaneId.

  [[nodiscard]] static LaneSet bit(protocol::LaneId lane) { return 1U << raw(lane); }
  [[nodiscard]] const SocketAddress& first() const { return given().lanes.front().socket; }
  [[nodiscard]] bool is_lone() const { return given().lanes.size() == 1; }
  [[nodiscard]] std::optional<Layout> lay_out(bool at_anchor,
                                              const lanes::Answerer& answerer) const;
  [[nodiscard]] Status object_to(const SocketAddress& dialled, const lanes::Answerer& newcomer,
                                 const Predecessor& old, Instant now) const;
  [[nodiscard]] Address held_by(const lanes::Answerer& newcomer,
                                const SocketAddress& dialled) const;
  [[nodiscard]] LaneSet lanes_apart(const SocketAddress& dialled, const Address& newcomer) const;
  [[nodiscard]] bool lacks_undialled(const Address& held, const Address& listed) const;
  [[nodiscard]] bool dials_host_of(const SocketAddress& other) const;
  void note_undialled_hosts(const lanes::Answerer& node);
  [[nodiscard]] LaneSet lanes_with_ids() const;
  [[nodiscard]] bool was_the_peers(std::uint32_t port_id) const;
  void note_occupied(protocol::LaneId lane, Instant silent_since, Instant now);
  void forget_neighbour() {
    refused_at_ = kNever;
    has_neighbour_ = false;
  }

  const Address original_;
  Address redirected_;  // Mostly empty, which keeps idle endpoints small.
  Address undialled_;   // The peer's lanes that a choice has left out. It may live on at those.
  Address homes_;       // Its own, at IP addresses that are not dialled. So too, if `may_float_`.
  Address fronts_;      // The same, of those that it only lists. A successor need only list them.
  const Purpose purpose_;
  const lanes::NameDigest claim_;
  bool follows_;
  bool guessing_ = false;  // No handshake has yet borne the layout out.
  bool met_directly_ = false;
  bool outgrown_ = false;
  bool is_newly_redirected_ = false;  // Since it last met a process.
  bool may_float_ = false;            // The peer may be dialled at sockets that it does not list.
  bool has_neighbour_ = false;        // The peer has spoken well after `refused_at_`.
  LaneSet own_lanes_ = 0;
  LaneSet direct_lanes_ = 0;   // Where TCP is taken to connect only if the peer listens.
  LaneSet relayed_lanes_ = 0;  // Where the peer does not itself listen.
  LaneSet waived_lanes_ = 0;
  LaneSet refusing_lanes_ = 0;   // Since a node was last heard.
  LaneSet newcomers_lanes_ = 0;  // Where `newcomer_` has answered since then.
  LaneSet mute_lanes_ = 0;       // TCP has connected in this silence, and nothing has come of it.
  LaneSet occupied_lanes_ = 0;   // It has connected or been refused, so some machine is there.
  std::uint16_t redirects_ = 0;
  SocketAddress alias_;  // Who last answered at the anchor, if that is not its own.
  // The last relay that led to a node with nothing to show that it is the peer, and that node.
  SocketAddress relay_;
  SocketAddress behind_relay_;
  Instant refused_at_ = kNever;  // When a would-be successor was first turned away.
  Instant occupied_at_{};
  std::uint64_t newcomer_ = 0;  // A digest of the last.
  protocol::Incarnation expected_ = protocol::Incarnation::unknown;
  // The process that last welcomed the endpoint. It is unknown unless it proved who it was.
  std::optional<protocol::Incarnation> last_met_;
  lanes::PortIds port_ids_{};  // Its own, by LaneId. After those, all that its verdict told.
  ports::HostIds host_;
  PeerBoard::Key told_{};  // A digest of its address, if no other lane can lead to it.
  Layout layout_;
};

}  // namespace stile::node
