#include "lanes/datagram.hpp"

#include <sodium.h>

#include <cstring>
#include <string_view>

#include "lanes/hmac.hpp"

namespace stile::lanes {
namespace {

constexpr std::string_view kLabel = "stile datagram 1";
constexpr std::size_t kMacBytes = kDatagramBytes - sizeof(Datagram);

Mac mac_of(Bytes body, const ClusterKey& key) {
  return hmac(key.bytes, {std::as_bytes(std::span(kLabel)), body});
}

}  // namespace

SignedDatagram sign(const Datagram& datagram, const ClusterKey& key) {
  SignedDatagram bytes;
  std::memcpy(bytes.data(), &datagram, sizeof datagram);
  std::memcpy(&bytes[sizeof datagram], mac_of(bytes_of(datagram), key).data(), kMacBytes);
  return bytes;
}

std::optional<Verified> verify(Bytes bytes, const Keyring::Entries& keys) {
  if (bytes.size() != kDatagramBytes) return std::nullopt;
  Datagram datagram;
  std::memcpy(&datagram, bytes.data(), sizeof datagram);
  if (datagram.kind != Datagram::Kind::question && datagram.kind != Datagram::Kind::answer)
    return std::nullopt;
  for (const Keyring::Entry& entry : keys) {
    const Mac mac = mac_of(bytes.first(sizeof datagram), entry.key);
    if (sodium_memcmp(mac.data(), &bytes[sizeof datagram], kMacBytes) == 0)
      return Verified{datagram, entry.key};
  }
  return std::nullopt;
}

}  // namespace stile::lanes
