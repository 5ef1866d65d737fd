#include "nixl/metadata.hpp"

#include <fmt/core.h>
#include <unistd.h>
#include <xxhash.h>

#include <chrono>
#include <fstream>

#include "nixl/packing.hpp"
#include "stile/calls.hpp"

namespace stile::nixl {
namespace {

// Every version begins with these two.
constexpr std::string_view kMagic = "stile-nixl";
constexpr std::uint16_t kVersion = 1;

/// The rest of its word names the process.
constexpr unsigned kEditionBits = 40;
/// The highest of those. It is always set, or an agent of 0.4.0 would write with no ticket.
constexpr std::uint64_t kGivesTickets = std::uint64_t{1} << (kEditionBits - 1);
constexpr std::uint64_t kEditionMask = kGivesTickets - 1;

/// The name, the address and the registrations follow it.
struct Header {
  std::uint64_t host = 0;
  std::uint64_t edition = 0;
  std::uint32_t name_bytes = 0;
  std::uint32_t address_bytes = 0;
};

tl::unexpected<Error> refuse(std::string_view why) {
  return fail(Errc::invalid_argument, fmt::format("an agent's metadata {}", why));
}

/// Each word of a window goes as the key of one byte at this address, which no memory has.
constexpr std::uint64_t kWindowAddress = UINT64_MAX - 1;
/// Likewise the mark of partial metadata, and its digests.
constexpr std::uint64_t kPartialAddress = UINT64_MAX - 2;
constexpr std::uint64_t kDigestAddress = UINT64_MAX - 3;

/// Each has a place of its own there, or an agent of 0.4.0 would take one for another's successor.
std::uint64_t address_of_bond(std::uint64_t bond) {
  return std::uint64_t{0xf} << 60U | bond >> 5U;
}

std::optional<Metadata> parse(std::string_view bytes) {
  Header header;
  if (!take(bytes, kMagic.size() + sizeof kVersion) || !unpack(bytes, header)) return std::nullopt;
  const auto name = take(bytes, header.name_bytes);
  const auto lanes = take(bytes, header.address_bytes);
  if (!name || !lanes || name->empty() || name->size() > kMaxNameBytes) return std::nullopt;
  // Without an incarnation, work would go to whichever process has the lanes.
  const Result<Address> address = Address::parse(*lanes);
  if (!address || !address->validate() || address->incarnation == 0) return std::nullopt;

  Metadata metadata{std::string(*name), *address, header.host, header.edition & kEditionMask};
  metadata.process = static_cast<std::uint32_t>(header.edition >> kEditionBits);
  std::string words;
  for (Registration each; unpack(bytes, each);) {
    if (each.end() < each.address) return std::nullopt;
    if (each.address == kWindowAddress && each.size_bytes == 1) {
      pack(words, each.key);
    } else if (each.address == kPartialAddress && each.size_bytes == 1) {
      metadata.is_partial = true;
    } else if (each.address == kDigestAddress && each.size_bytes == 1) {
      metadata.others.push_back(static_cast<std::uint64_t>(each.key));
    } else if (each.address == address_of_bond(static_cast<std::uint64_t>(each.key)) &&
               each.size_bytes == 1) {
      metadata.bonds.push_back(static_cast<std::uint64_t>(each.key));
    } else {
      metadata.registrations.push_back(each);
    }
  }
  std::string_view windows = words;
  for (FileWindow each; unpack(windows, each);) metadata.windows.push_back(each);
  if (!bytes.empty() || !windows.empty()) return std::nullopt;
  return metadata;
}

}  // namespace

std::string Metadata::encode() const {
  const std::string lanes = address.to_string();
  std::string bytes(kMagic);
  pack(bytes, kVersion);
  pack(bytes,
       Header{host, edition | kGivesTickets | std::uint64_t{process} << kEditionBits,
              static_cast<std::uint32_t>(name.size()), static_cast<std::uint32_t>(lanes.size())});
  bytes.append(name).append(lanes);
  for (const FileWindow& each : windows) {
    for (const std::uint64_t word : {each.begin, each.end, each.file, each.offset})
      pack(bytes, Registration{kWindowAddress, 1, RegionKey{word}});
  }
  if (is_partial) pack(bytes, Registration{kPartialAddress, 1});
  for (const std::uint64_t each : others)
    pack(bytes, Registration{kDigestAddress, 1, RegionKey{each}});
  for (const std::uint64_t each : bonds)
    pack(bytes, Registration{address_of_bond(each), 1, RegionKey{each}});
  for (const Registration& each : registrations) pack(bytes, each);
  return with_checksum(std::move(bytes));
}

Result<Metadata> Metadata::decode(std::string_view bytes) {
  std::string_view rest = bytes;
  std::uint16_t version = 0;
  if (take(rest, kMagic.size()) != kMagic || !unpack(rest, version)) {
    return refuse("is not Stile's; both agents must use Stile, and in the same way");
  }
  if (version != kVersion) {
    return refuse(fmt::format("is of version {}, and this Stile reads {}", version, kVersion));
  }
  const auto whole = without_checksum(bytes);
  if (!whole) return refuse("is truncated or damaged");
  std::optional<Metadata> metadata = parse(*whole);
  if (!metadata) return refuse("is malformed");
  return std::move(*metadata);
}

std::uint64_t digest_of(RegionKey key) {
  std::uint64_t digest = 0;
  std::memcpy(&digest, KeyDigest::of(key, 0).bytes.data(), sizeof digest);
  return digest;
}

std::uint64_t bond_of(RegionKey view, RegionKey pool) {
  return digest_of(RegionKey{static_cast<std::uint64_t>(view) ^ static_cast<std::uint64_t>(pool)});
}

std::uint64_t this_host() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot.empty() ? 0 : XXH3_64bits(boot.data(), boot.size());
}

std::uint32_t this_process() {
  // Containers use the same process ids.
  static const auto seed = std::chrono::steady_clock::now().time_since_epoch().count();
  const pid_t id = ::getpid();
  const std::uint64_t hash = XXH3_64bits_withSeed(&id, sizeof id, static_cast<std::uint64_t>(seed));
  return std::max(static_cast<std::uint32_t>(hash >> kEditionBits), 1U);
}

std::string with_checksum(std::string bytes) {
  pack<std::uint64_t>(bytes, XXH3_64bits(bytes.data(), bytes.size()));
  return bytes;
}

Result<std::string_view> without_checksum(std::string_view bytes) {
  std::uint64_t checksum = 0;
  const auto body = take(bytes, bytes.size() - sizeof checksum);
  if (!body || !unpack(bytes, checksum) || checksum != XXH3_64bits(body->data(), body->size())) {
    return fail(Errc::invalid_argument, "the bytes are truncated or damaged, or are not Stile's");
  }
  return *body;
}

}  // namespace stile::nixl
