// Two honest ends, and a stranger without the key who carries their bytes: it may
// cut them up, change them and mend the checksum, reflect them or replay an earlier
// connection's. An end admits the other only if every byte that it read is the byte that
// was sent to it, and then both use the highest version that they share, and encrypt if either
// asks.
#include "lanes/handshake.hpp"

#include <sodium.h>

#include <array>
#include <cstring>
#include <vector>

#include "input.hpp"
#include "lanes/record.hpp"

namespace stile::fuzz {
namespace {

using lanes::Handshake;
using Record = std::vector<std::byte>;

constexpr lanes::Preview kPreview = {1, 2, 3};

struct End {
  End(Handshake::Role role, const lanes::Credentials& credentials, bool offers_proof)
      : handshake(role, credentials) {
    if (offers_proof) handshake.offer_early_proof(kPreview);
    collect();
  }

  void collect() {
    const Bytes output = handshake.output();
    sent.insert(sent.end(), output.begin(), output.end());
    handshake.wrote(output.size());
  }

  void deliver(Bytes bytes) {
    bytes = bytes.first(std::min(bytes.size(), handshake.input().size()));
    if (bytes.empty()) return;
    std::ranges::copy(bytes, handshake.input().begin());
    read.insert(read.end(), bytes.begin(), bytes.end());
    failed |= !handshake.received(bytes.size());
    collect();
    STILE_CHECK(!failed || (!handshake.admitted() && !handshake.may_send()));
    STILE_CHECK(handshake.preview().value_or(kPreview) == kPreview);
  }

  /// The part of `record` that lies at this end's place in its stream.
  [[nodiscard]] Bytes next_of(const Record& record, std::size_t count = SIZE_MAX) const {
    const Bytes rest = Bytes(record).subspan(std::min(read.size(), record.size()));
    return rest.first(std::min(count, rest.size()));
  }

  Handshake handshake;
  Record sent;
  Record read;
  bool failed = false;
};

struct Pair {
  Pair(const lanes::Credentials& of_dialler, const lanes::Credentials& of_acceptor,
       std::array<bool, 2> offer_proof)
      : ends{End(Handshake::Role::dialler, of_dialler, offer_proof[0]),
             End(Handshake::Role::acceptor, of_acceptor, offer_proof[1])} {}

  void carry_the_rest() {
    for (std::size_t turn = 0; turn < 12; ++turn) {
      ends[turn % 2].deliver(ends[turn % 2].next_of(ends[1 - turn % 2].sent));
    }
  }

  std::array<End, 2> ends;
};

/// Changes one byte of the message that `end` awaits, so that only a MAC can tell.
void forge(Input& input, End& end, const End& sender) {
  const std::size_t size = end.handshake.input().size();
  const Bytes genuine = end.next_of(sender.sent, size);
  if (genuine.size() < size || size <= sizeof(std::uint64_t)) return;
  Record message(genuine.begin(), genuine.end());
  const MutableBytes body = std::span(message).first(size - sizeof(std::uint64_t));
  body[input.below(body.size())] = static_cast<std::byte>(input.below(256));
  const std::uint64_t checksum = lanes::checksum(body);
  std::memcpy(&message[body.size()], &checksum, sizeof checksum);
  end.deliver(message);
}

lanes::Versions draw_versions(Input& input) {
  const auto lowest = static_cast<std::uint16_t>(9 + input.below(3));
  return {lowest, static_cast<std::uint16_t>(lowest + input.below(3))};
}

void meddle(Input& input, Pair& now, const Pair& earlier) {
  const std::size_t side = input.below(2);
  End& end = now.ends[side];
  const std::size_t count = 1 + input.below(80);
  switch (input.below(8)) {
    case 0:
      return end.deliver(input.take(count));
    case 1:
      return end.deliver(end.next_of(earlier.ends[1 - side].sent, count));
    case 2: {
      const Record own = end.sent;
      return end.deliver(Bytes(own).last(std::min(count, own.size())));
    }
    case 3:
      return forge(input, end, now.ends[1 - side]);
    default:
      return end.deliver(end.next_of(now.ends[1 - side].sent, count));
  }
}

}  // namespace

void run(Input input) {
  STILE_CHECK(::sodium_init() >= 0);
  static const lanes::Credentials member{.key = ClusterKey::generate()};
  static const lanes::Credentials outsider{.key = ClusterKey::generate()};
  const std::size_t setting = input.below(256);
  const auto has = [&](unsigned bit) { return (setting >> bit & 1U) != 0; };
  const std::array offer_proof{has(6), has(7)};
  Pair earlier(member, member, offer_proof);
  earlier.carry_the_rest();
  STILE_CHECK(earlier.ends[0].handshake.admitted() && earlier.ends[1].handshake.admitted());

  const bool same_key = setting % 8 != 7;
  static const ClusterKey next = ClusterKey::generate();
  lanes::Keyring keyring;
  keyring.replace(has(3) ? std::vector{next, member.key} : std::vector{member.key});
  const lanes::Credentials of_dialler{.key = (same_key ? member : outsider).key,
                                      .versions = draw_versions(input),
                                      .encrypt = has(4),
                                      .pair = outsider.pair};
  const lanes::Credentials of_acceptor{.versions = draw_versions(input),
                                       .encrypt = has(5),
                                       .pair = member.pair,
                                       .keyring = &keyring};
  Pair now(of_dialler, of_acceptor, offer_proof);
  while (!input.empty()) meddle(input, now, earlier);
  now.carry_the_rest();

  const auto& [dialler, acceptor] = now.ends;
  if (acceptor.handshake.admitted()) {
    STILE_CHECK(same_key && acceptor.read == dialler.sent);
    STILE_CHECK(std::equal(acceptor.sent.begin(), acceptor.sent.end() - sizeof(Handshake::Verdict),
                           dialler.read.begin()));
    STILE_CHECK(acceptor.handshake.terms() == dialler.handshake.terms());
    STILE_CHECK((acceptor.handshake.terms().cipher == lanes::Cipher::aes_gcm) ==
                (of_dialler.encrypt || of_acceptor.encrypt));
    const std::uint16_t version = acceptor.handshake.version();
    STILE_CHECK(version == dialler.handshake.version());
    STILE_CHECK(version == std::min(of_dialler.versions.highest, of_acceptor.versions.highest));
    STILE_CHECK(version >= std::max(of_dialler.versions.lowest, of_acceptor.versions.lowest));
  }
  if (dialler.handshake.admitted()) {
    STILE_CHECK(acceptor.handshake.admitted() && dialler.read == acceptor.sent);
  }
}

}  // namespace stile::fuzz
