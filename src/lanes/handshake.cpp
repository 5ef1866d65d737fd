#include "lanes/handshake.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <functional>
#include <numeric>
#include <utility>

#include "lanes/socket.hpp"
#include "values/check.hpp"

namespace stile::lanes {
namespace {

// Different labels, so that no MAC can be played back as another.
constexpr char kDiallerLabel = 'D';
constexpr char kAcceptorLabel = 'A';
constexpr char kAnnexLabel = 'X';
constexpr char kVoucherLabel = 'V';
constexpr char kSecretLabel = 'S';
constexpr char kSealsLabel = 'K';

constexpr Handshake::Magic kMagicOfVersion1 = {'S', 'T', 'I', 'L', 'E', '\n', 1, 0};
constexpr std::uint16_t kFirstVersionWithClaims = 5;
constexpr std::uint16_t kFirstVersionWithShares = 6;
constexpr std::uint16_t kFirstVersionWithAllPortIds = 7;
constexpr std::uint16_t kFirstVersionWithAnnex = 8;

template <typename Message>
MutableBytes room_for(Message& message) {
  return std::as_writable_bytes(std::span(&message, 1));
}

template <typename Message>
Bytes bytes_of(const Message& message) {
  return std::as_bytes(std::span(&message, 1));
}

template <typename Message>
std::uint64_t checksum_of(const Message& message) {
  return checksum(bytes_of(message).first(offsetof(Message, checksum)));
}

Handshake::Mac sign(const std::array<std::uint8_t, 32>& key, std::initializer_list<Bytes> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  for (const Bytes part : parts) {
    crypto_auth_hmacsha256_update(&state, reinterpret_cast<const unsigned char*>(part.data()),
                                  part.size());
  }
  Handshake::Mac mac;
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

bool same(const Handshake::Mac& a, const Handshake::Mac& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

Handshake::Lanes pack(const Address& address) {
  STILE_CHECK(address.lanes.size() <= kMaxLanes);
  Handshake::Lanes packed;
  for (const LaneAddress& lane : address.lanes) {
    if (lane.fallback) packed.fallbacks |= 1U << packed.count;
    packed.sockets[packed.count++] = lane.socket;
  }
  return packed;
}

Address unpack(const Handshake::Lanes& packed) {
  Address address;
  for (std::size_t at = 0; at < std::min<std::size_t>(packed.count, kMaxLanes); ++at) {
    address.lanes.push_back({packed.sockets[at], (packed.fallbacks & (1U << at)) != 0});
  }
  return address;
}

/// What a verdict has in the sockets that it does not count.
/// The word after the last lane's id is 1 if the node listens on a wildcard.
struct Ids {
  ports::HostIds host;
  PortIds ports{};
};

/// With more, not all ids fit, nor does that word.
constexpr std::size_t kMostLanesWithAllIds = 12;
static_assert(offsetof(Ids, ports) + sizeof(PortIds::value_type) * (kMostLanesWithAllIds + 1) <=
              sizeof(SocketAddress) * (kMaxLanes - kMostLanesWithAllIds));

MutableBytes room_for_ids(Handshake::Lanes& packed) {
  const std::size_t count = std::min<std::size_t>(packed.count, kMaxLanes);
  const MutableBytes spare = std::as_writable_bytes(std::span(packed.sockets).subspan(count));
  constexpr std::size_t kIdBytes = sizeof(PortIds::value_type);
  return spare.first(
      std::min(offsetof(Ids, ports) + kIdBytes * (count + 1), spare.size() / kIdBytes * kIdBytes));
}

// A dialler may never use a lane, such as the fallback, until it meets a successor there.
void add_ids(Handshake::Answer& answer, const Identity& self, const ports::Host& host) {
  Handshake::Lanes& packed = answer.verdict.address;
  Ids ids{.host = host.ids};
  for (std::size_t at = 0; at < self.listening.size(); ++at) {
    const SocketAddress& bound = self.listening[at];
    const SocketAddress& told = packed.sockets[at];
    if (bound != told && !(bound.is_wildcard() && bound.port == told.port)) continue;  // A relay.
    ids.ports[at] = host.port_id(told);
    // It may be by a local route, or have come since the host was read. Otherwise it is a relay's
    // with the same port, or is yet to come.
    if (ids.ports[at] == 0 && is_local(told)) ids.ports[at] = host.port_id_in_namespace(bound);
  }
  const bool on_wildcard = std::ranges::any_of(self.listening, &SocketAddress::is_wildcard);
  answer.annex = {.host = ids.host, .port_ids = ids.ports, .on_wildcard = on_wildcard};
  if (packed.count < kMaxLanes) ids.ports[packed.count] = on_wildcard;
  const MutableBytes room = room_for_ids(packed);
  std::ranges::copy(bytes_of(ids).first(room.size()), room.begin());
}

// By a local route, a connection may come to an address that is on no interface. The socket that
// took it is still one that no other process in this namespace can have.
std::uint32_t id_of_port(const SocketAddress& local, const Identity& self,
                         const ports::Host& host) {
  if (const std::uint32_t id = host.port_id(local)) return id;
  const auto bound = std::ranges::find_if(self.listening, [&](const SocketAddress& each) {
    return each == local || (each.is_wildcard() && each.port == local.port);
  });
  return bound == self.listening.end() ? 0 : host.port_id_in_namespace(*bound);
}

Ids ids_in(Handshake::Lanes packed) {
  Ids ids;
  std::ranges::copy(room_for_ids(packed), room_for(ids).begin());
  return ids;
}

template <typename Matches>
bool once_had(const Credentials& node, const Matches& matches) {
  for (const Credentials* old = node.earlier; old != nullptr; old = old->earlier) {
    if (matches(old->identity)) return true;
  }
  return false;
}

/// One wrong byte may be damage, which the checksum will tell.
bool is_foreign(const Handshake::Magic& magic) {
  return std::inner_product(magic.begin(), magic.end(), Handshake::Opening().magic.begin(), 0,
                            std::plus(), std::not_equal_to()) > 1;
}

std::string to_string(Versions versions) {
  if (versions.lowest == versions.highest) return fmt::format("version {}", versions.lowest);
  return fmt::format("versions {} to {}", versions.lowest, versions.highest);
}

tl::unexpected<Error> no_common_version(Versions theirs, Versions ours) {
  return fail(Errc::invalid_argument,
              fmt::format("the other end speaks protocol {}, and this node {}; upgrade the older",
                          to_string(theirs), to_string(ours)));
}

tl::unexpected<Error> wrong_key() {
  return fail(Errc::access_denied, "the two nodes do not have the same cluster key");
}

}  // namespace

Handshake::Handshake(Role role, const Credentials& credentials, const Setting& setting)
    : credentials_(credentials),
      role_(role),
      local_(setting.local),
      lane_(setting.lane),
      host_(setting.host),
      secret_(credentials.key.bytes) {
  Opening& ours = role == Role::dialler ? reply_.opening : challenge_;
  ours.versions = credentials.versions;
  randombytes_buf(ours.nonce.data(), ours.nonce.size());
  if (ours.versions.highest >= kFirstVersionWithShares) {
    if (role == Role::dialler) ours.voucher = voucher();
    if (host_)
      ours.voucher = std::bit_cast<Voucher>(id_of_port(local_, credentials.identity, *host_));
  }
  ours.checksum = checksum_of(ours);
  // The dialler does not wait to be spoken to, so the acceptor's share costs no round trip.
  output_ = bytes_of(ours);

  if (role == Role::dialler) {
    reply_.response = {.name = credentials.identity.name(),
                       .dialled = setting.sought.dialled,
                       .alias = setting.sought.alias,
                       .sought = pack(setting.sought.address),
                       .claim = setting.sought.claim};
    input_ = room_for(challenge_);
  } else {
    input_ = room_for(reply_.opening);
  }
}

Status Handshake::received(std::size_t count) {
  input_ = input_.subspan(count);
  Status status;
  if (step_ == Step::opening) {
    status = handle_opening();
  } else if (step_ == Step::share && input_.empty()) {
    status = handle_share();
  } else if (step_ == Step::response && input_.empty()) {
    status = handle_response();
  } else if (step_ == Step::verdict && input_.empty()) {
    status = handle_verdict();
  } else if (step_ == Step::annex && input_.empty()) {
    status = handle_annex();
  }
  if (!status) {
    step_ = Step::failed;
    input_ = {};
  }
  return status;
}

Status Handshake::handle_opening() {
  const Opening& theirs = role_ == Role::dialler ? challenge_ : reply_.opening;
  const Versions ours = credentials_.versions;
  // The magic starts out right and is overwritten by what arrives, so nobody waits for
  // the rest of an opening that is none.
  if (theirs.magic == kMagicOfVersion1) return no_common_version({1, 1}, ours);
  if (is_foreign(theirs.magic)) {
    return fail(Errc::invalid_argument, "the other end is not a Stile node");
  }
  if (!input_.empty()) return {};
  if (theirs.checksum != checksum_of(theirs)) return fail_as_damaged();

  const std::uint16_t highest = std::min(ours.highest, theirs.versions.highest);
  if (highest < std::max(ours.lowest, theirs.versions.lowest)) {
    return no_common_version(theirs.versions, ours);
  }
  version_ = highest;

  if (version_ >= kFirstVersionWithShares) {
    Share& share = role_ == Role::dialler ? reply_.share : offer_;
    share.key = credentials_.pair->public_key();
    share.checksum = checksum_of(share);
    if (role_ == Role::acceptor) {
      vouched_for_ = sodium_memcmp(theirs.voucher.data(), voucher().data(), sizeof(Voucher)) == 0;
      output_ = bytes_of(share);
    }
    input_ = room_for(role_ == Role::dialler ? offer_ : reply_.share);
    step_ = Step::share;
  } else if (role_ == Role::dialler) {
    respond();
  } else {
    input_ = room_for(reply_.response);
    step_ = Step::response;
  }
  return {};
}

Status Handshake::handle_share() {
  if (their_share().checksum != checksum_of(their_share())) return fail_as_damaged();
  if (role_ == Role::acceptor) {
    input_ = room_for(reply_.response);
    step_ = Step::response;
    return {};
  }
  if (!agree_on_secret()) return wrong_key();
  respond();
  return {};
}

void Handshake::respond() {
  if (version_ < kFirstVersionWithClaims) reply_.response.claim = {};
  reply_.response.mac = response_mac();
  reply_.response.checksum = checksum_of(reply_.response);
  derive_seal_keys();
  output_ = bytes_of(reply_).subspan(version_ < kFirstVersionWithShares ? offsetof(Reply, response)
                                                                        : offsetof(Reply, share));
  input_ = room_for(answer_.verdict);
  step_ = Step::verdict;
}

Status Handshake::handle_response() {
  const Response& response = reply_.response;
  auto& [verdict, annex] = answer_;
  if (response.checksum != checksum_of(response)) return fail_as_damaged();

  // Agreeing is dear, so it is not done for whoever asks.
  const bool has_secret = version_ < kFirstVersionWithShares || (vouched_for_ && agree_on_secret());
  const bool has_key = has_secret && same(response.mac, response_mac());
  if (has_key) {
    derive_seal_keys();
    verdict = judge(response);
    if (host_ && version_ >= kFirstVersionWithAllPortIds)
      add_ids(answer_, credentials_.identity, *host_);
    verdict.mac = verdict_mac();
  }
  verdict.checksum = checksum_of(verdict);
  output_ = bytes_of(verdict);
  if (has_annex()) {
    annex.mac = annex_mac();
    annex.checksum = checksum_of(annex);
    output_ = bytes_of(answer_);
  }

  if (!has_key) return wrong_key();
  if (verdict.lacks_claim != 0) {
    return fail(Errc::not_found,
                fmt::format("{} is looking for a name that this node has not claimed",
                            response.name.to_string()));
  }
  if (verdict.recognition == Recognition::someone_else) {
    return fail(Errc::not_found,
                fmt::format("{} is looking for {}, which no longer has this port",
                            response.name.to_string(), response.sought.sockets[0].to_string()));
  }
  step_ = Step::done;
  return {};
}

Handshake::Verdict Handshake::judge(const Response& response) const {
  const Identity& self = credentials_.identity;
  const Sought sought{response.dialled, unpack(response.sought), response.alias, response.claim};
  const ClaimedNames* claimed = credentials_.claimed;
  const bool lacks_claim = version_ >= kFirstVersionWithClaims && sought.claim != kNoName &&
                           (claimed == nullptr || !claimed->has(sought.claim));
  const bool named_before =
      once_had(credentials_, [&](const Identity& old) { return was_sought(old, sought); });
  return {.address = pack(self.address),
          .lane = static_cast<std::uint8_t>(self.place_of(lane_)),
          .recognition = lacks_claim ? Recognition::someone_else
                                     : recognise(self, local_, sought, named_before, host_.get()),
          .outgrown = once_had(credentials_,
                               [&](const Identity& old) { return old.address == sought.address; }),
          .lacks_claim = lacks_claim};
}

Status Handshake::handle_verdict() {
  const Verdict& verdict = answer_.verdict;
  if (verdict.checksum != checksum_of(verdict)) return fail_as_damaged();
  if (!same(verdict.mac, verdict_mac())) return wrong_key();
  if (verdict.recognition == Recognition::someone_else) {
    return fail(Errc::not_found,
                fmt::format("another node, {}, answers at this port{}",
                            verdict.address.sockets[0].to_string(),
                            verdict.lacks_claim != 0 ? ", and has not claimed the name" : ""));
  }
  if (has_annex()) input_ = room_for(answer_.annex);
  step_ = has_annex() ? Step::annex : Step::done;
  return {};
}

// Both ends go by the verdict, and a dialler only once it knows that to be sound.
bool Handshake::has_annex() const {
  return version_ >= kFirstVersionWithAnnex &&
         answer_.verdict.address.count > kMostLanesWithAllIds &&
         answer_.verdict.recognition != Recognition::someone_else;
}

Status Handshake::handle_annex() {
  if (answer_.annex.checksum != checksum_of(answer_.annex)) return fail_as_damaged();
  if (!same(answer_.annex.mac, annex_mac())) return wrong_key();
  step_ = Step::done;
  return {};
}

tl::unexpected<Error> Handshake::fail_as_damaged() {
  damaged_ = true;
  return fail(Errc::invalid_argument, "the handshake was damaged on its way");
}

Answerer Handshake::answerer() const {
  const auto& [verdict, annex] = answer_;
  Ids ids = ids_in(verdict.address);
  const std::size_t count = verdict.address.count;
  bool on_wildcard = count > kMostLanesWithAllIds || std::exchange(ids.ports[count], 0) != 0;
  if (has_annex()) {
    ids = {annex.host, annex.port_ids};
    on_wildcard = annex.on_wildcard != 0;
  }
  return {.address = unpack(verdict.address),
          .lane = verdict.lane,
          .recognition = verdict.recognition,
          .outgrown = verdict.outgrown != 0,
          .has_claim = reply_.response.claim != kNoName,
          .key = peer_key(),
          .port_id = std::bit_cast<std::uint32_t>(challenge_.voucher),
          .port_ids = ids.ports,
          .host = ids.host,
          .on_wildcard = on_wildcard};
}

// HKDF's first step, with the cluster key for its salt. Both nonces make it this connection's
// alone.
bool Handshake::agree_on_secret() {
  const auto agreed = credentials_.pair->agree(their_share().key);
  if (!agreed) return false;
  secret_ = sign(credentials_.key.bytes,
                 {bytes_of(kSecretLabel), bytes_of(challenge_), bytes_of(reply_.opening),
                  bytes_of(offer_), bytes_of(reply_.share), bytes_of(*agreed)});
  return true;
}

// Without a cluster key anybody may pose as the peer, so signing would cost much and gain little.
void Handshake::derive_seal_keys() {
  if (version_ < kFirstVersionWithShares || credentials_.key.bytes == ClusterKey().bytes) return;
  seal_keys_ = std::bit_cast<SealKeys>(
      sign(secret_, {bytes_of(kSealsLabel), bytes_of(reply_.response.mac)}));
  if (role_ == Role::acceptor) std::swap(seal_keys_->sending, seal_keys_->receiving);
}

Handshake::Voucher Handshake::voucher() const {
  const Mac mac =
      sign(credentials_.key.bytes, {bytes_of(kVoucherLabel), bytes_of(reply_.opening.nonce)});
  return {mac[0], mac[1], mac[2], mac[3]};
}

// Both openings are under it, so whoever narrows a range to force a downgrade is found out.
Handshake::Mac Handshake::response_mac() const {
  return sign(secret_, {bytes_of(kDiallerLabel), bytes_of(challenge_), bytes_of(reply_.opening),
                        bytes_of(reply_.response).first(offsetof(Response, mac))});
}

// The response's MAC stands for everything before it.
Handshake::Mac Handshake::verdict_mac() const {
  return sign(secret_, {bytes_of(kAcceptorLabel), bytes_of(reply_.response.mac),
                        bytes_of(answer_.verdict).first(offsetof(Verdict, mac))});
}

Handshake::Mac Handshake::annex_mac() const {
  return sign(secret_, {bytes_of(kAnnexLabel), bytes_of(answer_.verdict.mac),
                        bytes_of(answer_.annex).first(offsetof(Annex, mac))});
}

}  // namespace stile::lanes
