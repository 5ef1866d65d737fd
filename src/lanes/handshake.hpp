// How the two ends of a new connection agree on a version, prove to each other that
// they have the cluster key, and make sure that the right node has answered. It only
// turns bytes into bytes; a Link moves them.
//
//     both ways, at once    Opening    the versions that it speaks, a nonce
//     acceptor -> dialler   Share      its public key, and its offer of terms
//     dialler -> acceptor   Share      the same
//     acceptor -> dialler   Proof      only if both offer it: a preview for its user, a MAC
//     dialler -> acceptor   Response   its address, whom it wants, a MAC over all so far
//     acceptor -> dialler   Verdict    its address, whether it matches, a MAC
//
// The MACs, and the keys that sign what follows, come from the connection's *secret*. That takes
// the cluster key and one of the two private keys, so not even a member that carries the bytes has
// it.
//
// A dialler that offers the proof sends its share with its opening. So after one round trip it
// knows which process has answered, where otherwise it takes two.
//
// The dialler may send behind its response without waiting for the verdict, unless it seeks one
// process and the share is another's. A node that does not match the address reads none of that.
//
// Every message has a fixed size and ends in a checksum, so damage can neither make an
// end wait for bytes that will not come, nor pass for a wrong key or version.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "lanes/identity.hpp"
#include "lanes/key_pair.hpp"
#include "lanes/keyring.hpp"
#include "lanes/record.hpp"
#include "lanes/terms.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"
#include "stile/error.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

/// Of everything that crosses a lane after the openings, the protocol's frames included.
/// The defaults are what this build speaks. A change takes a bit of the Offer, and no new version.
struct Versions {
  std::uint16_t lowest = 9;
  std::uint16_t highest = 9;
};

struct Credentials {
  ClusterKey key;  ///< All zeros on a node without one.
  Identity identity;
  Versions versions;
  Offer offer{};
  bool encrypt = false;  ///< On every lane, and not only on a fallback beyond loopback.
  const Credentials* earlier = nullptr;  ///< With an address that the node had before, and so on.
  const ClaimedNames* claimed = nullptr;
  std::shared_ptr<const KeyPair> pair = std::make_shared<KeyPair>();
  const Keyring* keyring = nullptr;  ///< In place of `key`, if there may be several.
};

/// What a dialler learns of the node that admitted it.
struct Answerer {
  Address address;    ///< With the incarnation that it has proved.
  unsigned lane = 0;  ///< The one of those that took the connection.
  Recognition recognition{};
  bool outgrown = false;      ///< The address that was sought was once the whole of its own.
  bool has_claim = false;     ///< A name was sought, and it has claimed that.
  unsigned absent_lanes = 0;  ///< A bit for each whose IP address is not on its machine.
  /// The port that was dialled was chosen for it, so it is there by chance and by nobody's wish.
  bool is_port_chosen = false;
  std::optional<std::array<std::uint8_t, 32>> mover_binding{};  ///< As the Handshake's.
};

/// What an acceptor's user tells a dialler's with the proof. Only those two can read it.
using Preview = std::array<std::uint8_t, 16>;

class Handshake {
 public:
  enum class Role : std::uint8_t { dialler, acceptor };

  /// What one end knows of the connection beforehand.
  struct Setting {
    Sought sought;                              ///< A dialler's.
    SocketAddress local;                        ///< An acceptor's end of it,
    unsigned lane = 0;                          ///< the lane that took it or made it,
    std::shared_ptr<const ports::Host> host{};  ///< and its machine, if that is known.
  };

  using Nonce = std::array<std::uint8_t, 16>;
  using Mac = std::array<std::uint8_t, 32>;
  using Voucher = std::array<std::uint8_t, 4>;
  using Magic = std::array<char, 8>;

  /// The same in every version, for ever.
  struct Opening {
    Magic magic = {'S', 'T', 'I', 'L', 'E', '\n', 2, 0};  ///< Version 1 had its number here.
    Versions versions;
    /// A dialler's: a short MAC of its nonce. It can be replayed, so it admits
    /// nobody, but it says at once who is worth the acceptor's time, and which key it has used.
    Voucher voucher{};
    Nonce nonce{};
    std::uint64_t checksum = 0;
  };
  struct Share {
    PublicKey key{};
    Offer offer{};
    std::uint64_t checksum = 0;
  };
  /// All zeros but its checksum if the dialler's opening had the wrong voucher.
  struct Proof {
    Preview preview{};  ///< Masked.
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  struct Lanes {
    std::uint16_t count = 0;
    std::uint16_t fallbacks = 0;  ///< A bit for each.
    std::array<SocketAddress, kMaxLanes> sockets{};
  };
  struct Response {
    Lanes address;
    SocketAddress dialled;
    SocketAddress alias;
    Lanes sought;
    NameDigest claim{};
    std::array<std::uint8_t, 6> unused{};
    std::uint64_t incarnation = 0;  ///< Of the process that is sought, or zero.
    LinkParameters link{};
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  /// All zeros but its checksum if the response had the wrong MAC.
  struct Verdict {
    Lanes address;
    std::uint8_t lane = 0;
    Recognition recognition{};
    std::uint8_t outgrown = 0;
    std::uint8_t lacks_claim = 0;  ///< That is why it is someone else.
    std::uint16_t absent_lanes = 0;
    std::uint8_t is_port_chosen = 0;
    std::array<std::uint8_t, 5> unused{};
    LinkParameters link{};
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  /// All that an acceptor says before the response.
  struct Challenge {
    Opening opening;
    Share share;
    Proof proof;
  };
  /// All that a dialler says.
  struct Reply {
    Opening opening;
    Share share;
    Response response;
  };
  static_assert(sizeof(Opening) == 40 && sizeof(Share) == 64 && sizeof(Proof) == 56 &&
                sizeof(Response) == 744 && sizeof(Verdict) == 408);
  static_assert(std::has_unique_object_representations_v<Challenge> &&
                std::has_unique_object_representations_v<Reply> &&
                std::has_unique_object_representations_v<Verdict>);

  struct RecordKeys {
    RecordKey sending;
    RecordKey receiving;
  };

  /// The credentials must outlive it.
  Handshake(Role role, const Credentials& credentials, const Setting& setting);
  Handshake(Role role, const Credentials& credentials) : Handshake(role, credentials, {}) {}
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// Before any byte has moved. If both ends offer it, the handshake stops to await its parameters:
  /// an acceptor's only once the dialler has shown the key, and peer_link() is known.
  void offer(LinkKind kind);
  /// Likewise, for this connection alone.
  void offer_movers();
  void offer_goodbye() { add_to_offer(kGoodbye); }
  /// Likewise. The preview is an acceptor's.
  void offer_early_proof(const Preview& preview = {});
  [[nodiscard]] bool awaits_link() const { return step_ == Step::link; }
  void set_link(const LinkParameters& parameters);

  /// What is to be written. After a failure it may hold a parting word.
  [[nodiscard]] Bytes output() const { return output_; }
  /// Of output(): as a rule, more can be written without waiting for the other end.
  [[nodiscard]] bool is_followed_at_once() const {
    if (role_ == Role::dialler) return step_ == Step::verdict && !awaits_verdict_;
    return step_ == Step::done && !needs_link();
  }
  /// What has arrived may be received before output() is written, and then adds to that.
  [[nodiscard]] bool may_listen_first() const {
    return role_ == Role::acceptor && (step_ == Step::opening || step_ == Step::share);
  }
  void wrote(std::size_t count) { output_ = output_.subspan(count); }

  /// Where the next bytes go: never more than belong to the handshake.
  [[nodiscard]] MutableBytes input() const { return input_; }
  [[nodiscard]] Status received(std::size_t count);

  /// The other end has proved that it has the key, and is not known to be the wrong node.
  [[nodiscard]] bool admitted() const { return step_ == Step::done; }
  /// It failed because a message changed on its way.
  [[nodiscard]] bool damaged() const { return damaged_; }
  /// For a dialler: it failed because the acceptor does not answer to what was sought.
  [[nodiscard]] bool met_someone_else() const { return met_someone_else_; }
  /// Or because the acceptor is of a release before 0.4, and may well be the process that was
  /// sought.
  [[nodiscard]] bool met_outdated() const { return met_outdated_; }
  /// Our own part is written, so other bytes may follow.
  [[nodiscard]] bool may_send() const {
    return ((step_ == Step::verdict && !awaits_verdict_) || admitted()) && output_.empty();
  }
  /// The highest that both ends speak. Zero until the other's opening is in.
  [[nodiscard]] std::uint16_t version() const { return version_; }
  /// From when it may send. They are authentic once it is admitted, and until then only an end that
  /// saw the same offers accepts what it sends.
  [[nodiscard]] const Terms& terms() const { return terms_; }
  /// Once admitted.
  [[nodiscard]] const LinkParameters& peer_link() const {
    return role_ == Role::dialler ? verdict_->link : reply_.response.link;
  }

  /// Of the key in use. An acceptor has none until the dialler's opening is in.
  [[nodiscard]] KeyNumber key_number() const { return key_.number; }
  /// Once, by the time that it may send. There are none without a cluster key.
  [[nodiscard]] std::optional<RecordKeys> take_record_keys() {
    return std::exchange(record_keys_, {});
  }
  /// For a dialler, from a sound proof to the verdict.
  [[nodiscard]] std::optional<Preview> preview() const;
  /// Once admitted, or with a preview: the other end has proved that this is its own.
  [[nodiscard]] const PublicKey& peer_key() const { return their_share().key; }

  /// Once admitted, if both ends have offered movers: a secret that only they have.
  [[nodiscard]] std::optional<Mac> mover_binding() const;

  /// For an acceptor: the dialler's opening was made by someone who has the cluster key.
  [[nodiscard]] bool vouched_for() const { return vouched_for_; }
  /// For an acceptor, once admitted.
  [[nodiscard]] const SocketAddress& dialler_name() const {
    return reply_.response.address.sockets[0];
  }
  /// Likewise: all that it advertises, with the incarnation that it has proved.
  [[nodiscard]] Address dialler_address() const;
  /// For a dialler, once admitted.
  [[nodiscard]] Answerer answerer() const;

 private:
  /// What is awaited.
  enum class Step : std::uint8_t { opening, share, proof, link, response, verdict, done, failed };

  [[nodiscard]] Status handle_opening();
  [[nodiscard]] Status handle_share();
  void extend_challenge(Bytes message);
  [[nodiscard]] Status give_proof();
  [[nodiscard]] Status handle_proof();
  void note_outdated();
  [[nodiscard]] bool seeks_another_process() const;
  void prepare_response();
  void respond();
  void give_verdict(bool has_key);
  [[nodiscard]] bool needs_link() const {
    return offered_ != LinkKind::tcp && terms_.link_kind == offered_;
  }
  void note_link(const LinkParameters& parameters);
  void add_to_offer(std::uint64_t features, std::uint32_t link_kinds = 0);
  [[nodiscard]] bool offers_proof() const {
    const Share& ours = role_ == Role::dialler ? reply_.share : challenge_.share;
    return (ours.offer.features & kEarlyProof) != 0;
  }
  [[nodiscard]] bool has_proof() const { return (terms_.features & kEarlyProof) != 0; }
  [[nodiscard]] Share& our_share() {
    return role_ == Role::dialler ? reply_.share : challenge_.share;
  }
  [[nodiscard]] Status handle_response();
  [[nodiscard]] Verdict judge(const Response& response) const;
  [[nodiscard]] Status handle_verdict();
  [[nodiscard]] tl::unexpected<Error> fail_as_damaged();
  [[nodiscard]] const Share& their_share() const {
    return role_ == Role::dialler ? challenge_.share : reply_.share;
  }
  [[nodiscard]] bool agree_on_secret();
  void derive_record_keys();
  [[nodiscard]] Voucher voucher(const ClusterKey& key) const;
  void find_diallers_key();
  [[nodiscard]] Preview masked(Preview preview) const;
  [[nodiscard]] Mac proof_mac() const;
  [[nodiscard]] Mac response_mac() const;
  [[nodiscard]] Mac verdict_mac() const;

  const Credentials& credentials_;
  const Role role_;
  Step step_ = Step::opening;
  bool damaged_ = false;
  bool met_someone_else_ = false;
  bool met_outdated_ = false;
  bool vouched_for_ = false;
  bool awaits_verdict_ = false;  // Before it may send.
  LinkKind offered_ = LinkKind::tcp;
  std::uint16_t version_ = 0;
  const SocketAddress local_;
  const unsigned lane_;
  const std::shared_ptr<const ports::Host> host_;
  Challenge challenge_;
  Preview preview_{};
  Reply reply_;
  std::unique_ptr<Verdict> verdict_;  // Made late: thousands of strangers may be kept waiting.
  Terms terms_;
  Keyring::Entry key_;
  Mac secret_{};
  std::optional<RecordKeys> record_keys_;
  Bytes output_;
  MutableBytes input_;
};

}  // namespace stile::lanes
