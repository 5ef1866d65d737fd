#include "lanes/handshake.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <functional>
#include <numeric>
#include <utility>

#include "lanes/hmac.hpp"
#include "values/check.hpp"

namespace stile::lanes {
namespace {

// Different labels, so that no MAC can be played back as another.
constexpr char kDiallerLabel = 'D';
constexpr char kAcceptorLabel = 'A';
constexpr char kVoucherLabel = 'V';
constexpr char kSecretLabel = 'S';
constexpr char kRecordsLabel = 'K';
constexpr char kMoversLabel = 'M';
constexpr char kProofLabel = 'P';
constexpr char kMaskLabel = 'X';

constexpr Handshake::Magic kMagicOfVersion1 = {'S', 'T', 'I', 'L', 'E', '\n', 1, 0};

template <typename Message>
MutableBytes room_for(Message& message) {
  return std::as_writable_bytes(std::span(&message, 1));
}

template <typename Message>
std::uint64_t checksum_of(const Message& message) {
  return checksum(bytes_of(message).first(offsetof(Message, checksum)));
}

Keyring::Entries keys_of(const Credentials& node) {
  return node.keyring != nullptr ? node.keyring->entries() : Keyring::Entries{{node.key}};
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

Address unpack(const Handshake::Lanes& packed, std::uint64_t incarnation) {
  Address address{.incarnation = incarnation};
  for (std::size_t at = 0; at < std::min<std::size_t>(packed.count, kMaxLanes); ++at) {
    address.lanes.push_back({packed.sockets[at], (packed.fallbacks & (1U << at)) != 0});
  }
  return address;
}

std::uint16_t absent_lanes(const Address& address, const ports::Host* host) {
  std::uint16_t absent = 0;
  if (host == nullptr || host->interfaces.empty()) return absent;
  for (std::size_t at = 0; at < address.lanes.size(); ++at) {
    const SocketAddress& socket = address.lanes[at].socket;
    if (!socket.is_loopback() && !host->has(socket)) absent |= 1U << at;
  }
  return absent;
}

/// A fallback that leaves loopback is taken to cross a network that others use. Each end judges by
/// what it knows, and it is enough that one of them insists.
bool is_exposed(const Identity& self, const Handshake::Setting& setting, Handshake::Role role) {
  const unsigned place = self.place_of(setting.lane);
  const LaneAddress own =
      place < self.address.lanes.size() ? self.address.lanes[place] : LaneAddress();
  if (role == Handshake::Role::acceptor)
    return own.fallback && !(setting.local.is_loopback() && own.socket.is_loopback());
  const auto is_dialled_fallback = [&](const LaneAddress& lane) {
    return lane.fallback && lane.socket == setting.sought.dialled;
  };
  return !setting.sought.dialled.is_loopback() &&
         (own.fallback || std::ranges::any_of(setting.sought.address.lanes, is_dialled_fallback));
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
      host_(setting.host) {
  Opening& ours = role == Role::dialler ? reply_.opening : challenge_.opening;
  ours.versions = credentials.versions;
  randombytes_buf(ours.nonce.data(), ours.nonce.size());
  if (role == Role::dialler) {
    key_ = keys_of(credentials).front();
    ours.voucher = voucher(key_.key);
  }
  ours.checksum = checksum_of(ours);
  // The dialler does not wait to be spoken to, so the acceptor's share costs no round trip.
  output_ = bytes_of(ours);

  Share& share = our_share();
  share = {.key = credentials.pair->public_key(), .offer = credentials.offer};
  if (credentials.encrypt || is_exposed(credentials.identity, setting, role))
    share.offer.ciphers &= ~(bit_of(Cipher::umac) | bit_of(Cipher::aes_gmac));
  share.checksum = checksum_of(share);

  if (role == Role::dialler) {
    reply_.response = {.address = pack(credentials.identity.address),
                       .dialled = setting.sought.dialled,
                       .alias = setting.sought.alias,
                       .sought = pack(setting.sought.address),
                       .claim = setting.sought.claim,
                       .incarnation = setting.sought.address.incarnation};
    input_ = room_for(challenge_.opening);
  } else {
    input_ = room_for(reply_.opening);
  }
}

void Handshake::offer(LinkKind kind) {
  offered_ = kind;
  add_to_offer(0, bit_of(kind));
}

void Handshake::offer_movers() {
  add_to_offer(kMovers);
}

// An acceptor that lacks the feature finds the share there when it comes to read it.
void Handshake::offer_early_proof(const Preview& preview) {
  add_to_offer(kEarlyProof);
  preview_ = preview;
  if (role_ == Role::dialler) output_ = bytes_of(reply_).first(offsetof(Reply, response));
}

void Handshake::add_to_offer(std::uint64_t features, std::uint32_t link_kinds) {
  Share& share = our_share();
  share.offer.features |= features;
  share.offer.link_kinds |= link_kinds;
  share.checksum = checksum_of(share);
}

std::optional<Handshake::Mac> Handshake::mover_binding() const {
  if ((terms_.features & kMovers) == 0) return std::nullopt;
  return hmac(secret_, {bytes_of(kMoversLabel), bytes_of(reply_.response.mac)});
}

void Handshake::set_link(const LinkParameters& parameters) {
  note_link(parameters);
  if (role_ == Role::dialler) {
    reply_.response.link = parameters;
    respond();
  } else {
    verdict_->link = parameters;
    give_verdict(true);
    step_ = Step::done;
  }
}

void Handshake::note_link(const LinkParameters& parameters) {
  if (needs_link() && sodium_is_zero(parameters.data(), parameters.size()) != 0)
    terms_.link_kind = LinkKind::tcp;
}

Status Handshake::received(std::size_t count) {
  input_ = input_.subspan(count);
  Status status;
  if (step_ == Step::opening) {
    status = handle_opening();
  } else if (step_ == Step::share && input_.empty()) {
    status = handle_share();
  } else if (step_ == Step::proof && input_.empty()) {
    status = handle_proof();
  } else if (step_ == Step::response && input_.empty()) {
    status = handle_response();
  } else if (step_ == Step::verdict && input_.empty()) {
    status = handle_verdict();
  }
  if (!status) {
    step_ = Step::failed;
    input_ = {};
  }
  return status;
}

Status Handshake::handle_opening() {
  const Opening& theirs = role_ == Role::dialler ? challenge_.opening : reply_.opening;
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

  if (role_ == Role::acceptor) {
    find_diallers_key();
    extend_challenge(bytes_of(challenge_.share));
  }
  input_ = room_for(role_ == Role::dialler ? challenge_.share : reply_.share);
  step_ = Step::share;
  return {};
}

Status Handshake::handle_share() {
  if (their_share().checksum != checksum_of(their_share())) return fail_as_damaged();
  const auto terms = negotiate(our_share().offer, their_share().offer);
  if (!terms) {
    if (role_ == Role::dialler) {
      if (!offers_proof()) output_ = bytes_of(reply_.share);  // So that both can say why.
      if (is_outdated(challenge_.share.offer)) note_outdated();
    }
    return tl::unexpected(terms.error());
  }
  terms_ = *terms;
  if (role_ == Role::acceptor) {
    input_ = room_for(reply_.response);
    step_ = Step::response;
    return has_proof() ? give_proof() : Status();
  }
  if (!agree_on_secret()) return wrong_key();
  if (has_proof()) {
    input_ = room_for(challenge_.proof);
    step_ = Step::proof;
  } else {
    prepare_response();
  }
  return {};
}

// Its messages lie one behind the other, and some of the earlier may be unwritten.
void Handshake::extend_challenge(Bytes message) {
  output_ = {message.data() - output_.size(), output_.size() + message.size()};
}

// It admits nobody: an opening and a share can be replayed, and only the response cannot.
Status Handshake::give_proof() {
  Proof& proof = challenge_.proof;
  const bool may_have_key = vouched_for_ && agree_on_secret();
  if (may_have_key) {
    proof.preview = masked(preview_);
    proof.mac = proof_mac();
  }
  proof.checksum = checksum_of(proof);
  extend_challenge(bytes_of(proof));
  if (!may_have_key) return wrong_key();
  return {};
}

Status Handshake::handle_proof() {
  const Proof& proof = challenge_.proof;
  if (proof.checksum != checksum_of(proof)) return fail_as_damaged();
  if (!same(proof.mac, proof_mac())) return wrong_key();
  preview_ = masked(proof.preview);
  prepare_response();
  return {};
}

std::optional<Preview> Handshake::preview() const {
  if (!has_proof() || step_ != Step::verdict) return std::nullopt;
  return preview_;
}

// No verdict will come. But whoever acts on a peer's death must tell a peer that is only outdated
// from an outdated node that has a dead one's port.
void Handshake::note_outdated() {
  met_someone_else_ = seeks_another_process();
  met_outdated_ = !met_someone_else_;
}

bool Handshake::seeks_another_process() const {
  const std::uint64_t sought = reply_.response.incarnation;
  return sought != 0 && sought != fingerprint(challenge_.share.key);
}

void Handshake::prepare_response() {
  step_ = Step::link;
  if (!needs_link()) respond();
}

void Handshake::respond() {
  verdict_ = std::make_unique<Verdict>();
  awaits_verdict_ = needs_link() || seeks_another_process();
  reply_.response.mac = response_mac();
  reply_.response.checksum = checksum_of(reply_.response);
  derive_record_keys();
  output_ =
      bytes_of(reply_).subspan(offers_proof() ? offsetof(Reply, response) : offsetof(Reply, share));
  input_ = room_for(*verdict_);
  step_ = Step::verdict;
}

Status Handshake::handle_response() {
  const Response& response = reply_.response;
  if (response.checksum != checksum_of(response)) return fail_as_damaged();

  // Agreeing is dear, so it is not done for whoever asks.
  const bool has_secret = has_proof() || (vouched_for_ && agree_on_secret());
  const bool has_key = has_secret && same(response.mac, response_mac());
  verdict_ = std::make_unique<Verdict>(has_key ? judge(response) : Verdict());
  note_link(response.link);
  if (has_key && needs_link() && verdict_->recognition != Recognition::someone_else) {
    step_ = Step::link;
    return {};
  }
  give_verdict(has_key);

  if (!has_key) return wrong_key();
  if (verdict_->lacks_claim != 0) {
    return fail(Errc::not_found,
                fmt::format("{} is looking for a name that this node has not claimed",
                            dialler_name().to_string()));
  }
  if (verdict_->recognition == Recognition::someone_else) {
    return fail(Errc::not_found,
                fmt::format("{} is looking for {}, which no longer has this port",
                            dialler_name().to_string(), response.sought.sockets[0].to_string()));
  }
  step_ = Step::done;
  return {};
}

void Handshake::give_verdict(bool has_key) {
  if (has_key) {
    derive_record_keys();
    verdict_->mac = verdict_mac();
  }
  verdict_->checksum = checksum_of(*verdict_);
  output_ = bytes_of(*verdict_);
}

Handshake::Verdict Handshake::judge(const Response& response) const {
  const Identity& self = credentials_.identity;
  const Sought sought{response.dialled, unpack(response.sought, response.incarnation),
                      response.alias, response.claim};
  const ClaimedNames* claimed = credentials_.claimed;
  const bool lacks_claim =
      sought.claim != kNoName && (claimed == nullptr || !claimed->has(sought.claim));
  const bool named_before =
      once_had(credentials_, [&](const Identity& old) { return was_sought(old, sought); });
  // A relay on another port leads here because somebody has pointed it here.
  const bool is_port_chosen =
      (self.chosen_ports >> lane_ & 1U) != 0 && sought.dialled.port == local_.port;
  return {.address = pack(self.address),
          .lane = static_cast<std::uint8_t>(self.place_of(lane_)),
          .recognition = lacks_claim ? Recognition::someone_else
                                     : recognise(self, local_, sought, named_before, host_.get()),
          .outgrown = once_had(credentials_,
                               [&](const Identity& old) { return old.address == sought.address; }),
          .lacks_claim = lacks_claim,
          .absent_lanes = absent_lanes(self.address, host_.get()),
          .is_port_chosen = is_port_chosen};
}

Status Handshake::handle_verdict() {
  if (verdict_->checksum != checksum_of(*verdict_)) return fail_as_damaged();
  if (!same(verdict_->mac, verdict_mac())) return wrong_key();
  note_link(verdict_->link);
  if (verdict_->recognition == Recognition::someone_else) {
    met_someone_else_ = true;
    return fail(Errc::not_found,
                fmt::format("another node, {}, answers at this port{}",
                            verdict_->address.sockets[0].to_string(),
                            verdict_->lacks_claim != 0 ? ", and has not claimed the name" : ""));
  }
  step_ = Step::done;
  return {};
}

tl::unexpected<Error> Handshake::fail_as_damaged() {
  damaged_ = true;
  return fail(Errc::invalid_argument, "the handshake was damaged on its way");
}

Address Handshake::dialler_address() const {
  return unpack(reply_.response.address, fingerprint(peer_key()));
}

Answerer Handshake::answerer() const {
  return {.address = unpack(verdict_->address, fingerprint(peer_key())),
          .lane = verdict_->lane,
          .recognition = verdict_->recognition,
          .outgrown = verdict_->outgrown != 0,
          .has_claim = reply_.response.claim != kNoName,
          .absent_lanes = verdict_->absent_lanes,
          .is_port_chosen = verdict_->is_port_chosen != 0,
          .mover_binding = mover_binding()};
}

// HKDF's first step, with the cluster key for its salt. Both nonces make it this connection's
// alone.
bool Handshake::agree_on_secret() {
  const auto agreed = credentials_.pair->agree(their_share().key);
  if (!agreed) return false;
  secret_ = hmac(key_.key.bytes,
                 {bytes_of(kSecretLabel), bytes_of(challenge_.opening), bytes_of(reply_.opening),
                  bytes_of(challenge_.share), bytes_of(reply_.share), bytes_of(*agreed)});
  return true;
}

// Without a cluster key anybody may pose as the peer, so signing would cost much and gain little.
void Handshake::derive_record_keys() {
  if (key_.key.bytes == ClusterKey().bytes) return;
  record_keys_ = std::bit_cast<RecordKeys>(
      hmac(secret_, {bytes_of(kRecordsLabel), bytes_of(reply_.response.mac)}));
  if (role_ == Role::acceptor) std::swap(record_keys_->sending, record_keys_->receiving);
}

void Handshake::find_diallers_key() {
  for (const Keyring::Entry& entry : keys_of(credentials_)) {
    if (sodium_memcmp(reply_.opening.voucher.data(), voucher(entry.key).data(), sizeof(Voucher)) !=
        0)
      continue;
    key_ = entry;
    vouched_for_ = true;
    return;
  }
}

Handshake::Voucher Handshake::voucher(const ClusterKey& key) const {
  const Mac mac = hmac(key.bytes, {bytes_of(kVoucherLabel), bytes_of(reply_.opening.nonce)});
  return {mac[0], mac[1], mac[2], mac[3]};
}

// It undoes itself. Whoever replays an opening gets a proof, and must learn nothing from it.
Preview Handshake::masked(Preview preview) const {
  const Mac mask = hmac(secret_, {bytes_of(kMaskLabel)});
  std::ranges::transform(preview, mask, preview.begin(), std::bit_xor<std::uint8_t>());
  return preview;
}

// The secret stands for both openings and both shares.
Handshake::Mac Handshake::proof_mac() const {
  return hmac(secret_, {bytes_of(kProofLabel), bytes_of(challenge_.proof.preview)});
}

// Both openings are under it, so whoever narrows a range to force a downgrade is found out.
Handshake::Mac Handshake::response_mac() const {
  return hmac(secret_,
              {bytes_of(kDiallerLabel), bytes_of(challenge_.opening), bytes_of(reply_.opening),
               bytes_of(reply_.response).first(offsetof(Response, mac))});
}

// The response's MAC stands for everything before it.
Handshake::Mac Handshake::verdict_mac() const {
  return hmac(secret_, {bytes_of(kAcceptorLabel), bytes_of(reply_.response.mac),
                        bytes_of(*verdict_).first(offsetof(Verdict, mac))});
}

}  // namespace stile::lanes
