// How the two ends of a new connection agree on a version, prove to each other that
// they have the cluster key, and make sure that the right node has answered. It only
// turns bytes into bytes; a Link moves them.
//
//     both ways, at once    Opening    the versions that it speaks, a nonce
//     acceptor -> dialler   Share      its public key (since version 6)
//     dialler -> acceptor   Share      the same
//                           Response   its name, whom it wants, a MAC over all so far
//     acceptor -> dialler   Verdict    its address, whether it is that node, a MAC
//                           Annex      its ids, if the verdict is too full (since version 8)
//
// The MACs, and the keys that sign what follows, come from the connection's *secret*. That takes
// the cluster key and one of the two private keys, so not even a member that carries the bytes has
// it.
//
// The dialler may send behind its response without waiting for the verdict. That is why
// the acceptor is the judge: the wrong node reads none of it.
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
#include "lanes/seal.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"
#include "stile/error.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

/// Of everything that crosses a lane after the openings, the protocol's frames included.
/// The defaults are what this build speaks; docs/protocol.md says how to add one.
struct Versions {
  std::uint16_t lowest = 4;
  std::uint16_t highest = 8;
};

struct Credentials {
  ClusterKey key;  ///< All zeros on a node without one.
  Identity identity;
  Versions versions;
  const Credentials* earlier = nullptr;  ///< With an address that the node had before, and so on.
  const ClaimedNames* claimed = nullptr;
  std::shared_ptr<const KeyPair> pair = std::make_shared<KeyPair>();
};

/// A ports::Host::port_id() for each lane, or zero.
using PortIds = std::array<std::uint32_t, kMaxLanes>;

/// What a dialler learns of the node that admitted it.
struct Answerer {
  Address address;
  unsigned lane = 0;  ///< The one of those that took the connection.
  Recognition recognition{};
  bool outgrown = false;      ///< The address that was sought was once the whole of its own.
  bool has_claim = false;     ///< A name was sought, and it has claimed that.
  PublicKey key{};            ///< It has proved that this is its own. Zeros before version 6.
  std::uint32_t port_id = 0;  ///< Of the socket that took the connection. Zero if it told none.
  PortIds port_ids{};         ///< Of the lanes of `address`. Zeros before version 7,
  ports::HostIds host{};      ///< as are these.
  bool on_wildcard = false;   ///< It may listen at more than `address`. Untold before version 7.
};

class Handshake {
 public:
  enum class Role : std::uint8_t { dialler, acceptor };

  /// What one end knows of the connection beforehand.
  struct Setting {
    Sought sought;                              ///< A dialler's.
    SocketAddress local;                        ///< An acceptor's end of it,
    unsigned lane = 0;                          ///< the lane that took it,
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
    /// A dialler's, since version 6: a short MAC of its nonce. It can be replayed, so it admits
    /// nobody, but it says at once who is worth the acceptor's time.
    /// An acceptor has ports::Host::port_id() of its end here.
    Voucher voucher{};
    Nonce nonce{};
    std::uint64_t checksum = 0;
  };
  struct Share {
    PublicKey key{};
    std::uint64_t checksum = 0;
  };
  struct Lanes {
    std::uint16_t count = 0;
    std::uint16_t fallbacks = 0;  ///< A bit for each.
    std::array<SocketAddress, kMaxLanes> sockets{};
  };
  struct Response {
    SocketAddress name;
    SocketAddress dialled;
    SocketAddress alias;
    Lanes sought;
    NameDigest claim{};  ///< Zeros before version 5.
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  /// All zeros but its checksum if the response had the wrong MAC.
  struct Verdict {
    Lanes address;  ///< The sockets that it does not count hold its host's and ports' ids.
    std::uint8_t lane = 0;
    Recognition recognition{};
    std::uint8_t outgrown = 0;
    std::uint8_t lacks_claim = 0;  ///< That is why it is someone else. Zero before version 5.
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  /// It follows a verdict that admits the dialler, if not all ids fit in that.
  struct Annex {
    ports::HostIds host;
    PortIds port_ids{};
    std::uint32_t on_wildcard = 0;
    Mac mac{};
    std::uint64_t checksum = 0;
  };
  /// An acceptor's last words.
  struct Answer {
    Verdict verdict;
    Annex annex;  ///< Mostly left out.
  };
  /// All that a dialler says.
  struct Reply {
    Opening opening;
    Share share;  ///< Left out before version 6.
    Response response;
  };
  static_assert(sizeof(Opening) == 40 && sizeof(Share) == 40 && sizeof(Response) == 392 &&
                sizeof(Verdict) == 336 && sizeof(Annex) == 120);
  static_assert(std::has_unique_object_representations_v<Reply> &&
                std::has_unique_object_representations_v<Answer>);

  struct SealKeys {
    SealKey sending;
    SealKey receiving;
  };

  /// The credentials must outlive it.
  Handshake(Role role, const Credentials& credentials, const Setting& setting);
  Handshake(Role role, const Credentials& credentials) : Handshake(role, credentials, {}) {}
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// What is to be written. After a failure it may hold a parting word.
  [[nodiscard]] Bytes output() const { return output_; }
  void wrote(std::size_t count) { output_ = output_.subspan(count); }

  /// Where the next bytes go: never more than belong to the handshake.
  [[nodiscard]] MutableBytes input() const { return input_; }
  [[nodiscard]] Status received(std::size_t count);

  /// The other end has proved that it has the key, and is not known to be the wrong node.
  [[nodiscard]] bool admitted() const { return step_ == Step::done; }
  /// It failed because a message changed on its way.
  [[nodiscard]] bool damaged() const { return damaged_; }
  /// Our own part is written, so other bytes may follow.
  [[nodiscard]] bool may_send() const {
    return (step_ == Step::verdict || step_ == Step::annex || admitted()) && output_.empty();
  }
  /// The highest that both ends speak. Zero until the other's opening is in.
  [[nodiscard]] std::uint16_t version() const { return version_; }

  /// Once, by the time that it may send. There are none without a cluster key, or before version 6.
  [[nodiscard]] std::optional<SealKeys> take_seal_keys() { return std::exchange(seal_keys_, {}); }
  /// Once admitted: the other end has proved that this is its own. Zeros before version 6.
  [[nodiscard]] const PublicKey& peer_key() const { return their_share().key; }

  /// For an acceptor: the dialler's opening was made by someone who has the cluster key.
  [[nodiscard]] bool vouched_for() const { return vouched_for_; }
  /// For an acceptor, once admitted.
  [[nodiscard]] const SocketAddress& dialler_name() const { return reply_.response.name; }
  /// For a dialler, once admitted.
  [[nodiscard]] Answerer answerer() const;

 private:
  /// What is awaited.
  enum class Step : std::uint8_t { opening, share, response, verdict, annex, done, failed };

  [[nodiscard]] Status handle_opening();
  [[nodiscard]] Status handle_share();
  void respond();
  [[nodiscard]] Status handle_response();
  [[nodiscard]] Verdict judge(const Response& response) const;
  [[nodiscard]] Status handle_verdict();
  [[nodiscard]] bool has_annex() const;
  [[nodiscard]] Status handle_annex();
  [[nodiscard]] tl::unexpected<Error> fail_as_damaged();
  [[nodiscard]] const Share& their_share() const {
    return role_ == Role::dialler ? offer_ : reply_.share;
  }
  [[nodiscard]] bool agree_on_secret();
  void derive_seal_keys();
  [[nodiscard]] Voucher voucher() const;
  [[nodiscard]] Mac response_mac() const;
  [[nodiscard]] Mac verdict_mac() const;
  [[nodiscard]] Mac annex_mac() const;

  const Credentials& credentials_;
  const Role role_;
  Step step_ = Step::opening;
  bool damaged_ = false;
  bool vouched_for_ = false;
  std::uint16_t version_ = 0;
  const SocketAddress local_;
  const unsigned lane_;
  const std::shared_ptr<const ports::Host> host_;
  Opening challenge_;  // The acceptor's,
  Share offer_;        // and its share.
  Reply reply_;
  Answer answer_;
  Mac secret_;  // Before version 6, the cluster key.
  std::optional<SealKeys> seal_keys_;
  Bytes output_;
  MutableBytes input_;
};

}  // namespace stile::lanes
