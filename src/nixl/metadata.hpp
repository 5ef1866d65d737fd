// What one agent tells another, as bytes that the application carries.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/region.hpp"

namespace stile::nixl {

inline constexpr std::size_t kMaxNameBytes = 255;

/// Registered memory, here or at a peer. Its addresses are its region's offsets.
struct Registration {
  std::uint64_t address = 0;
  std::uint64_t size_bytes = 0;
  RegionKey key{};

  [[nodiscard]] std::uint64_t end() const { return address + size_bytes; }
  [[nodiscard]] bool covers(std::uint64_t at, std::uint64_t bytes) const {
    return at >= address && at <= end() && bytes <= end() - at;
  }

  friend bool operator==(const Registration&, const Registration&) = default;
};

/// Tells registrations apart, and opens none.
[[nodiscard]] std::uint64_t digest_of(RegionKey key);

/// An owner's promise that the key of a view works for as long as that of a pool around it.
[[nodiscard]] std::uint64_t bond_of(RegionKey view, RegionKey pool);

/// Registered addresses that are a shared mapping of a file, from `offset` on.
struct FileWindow {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t file = 0;  ///< A hash of its host, device and inode, and not 0.
  std::uint64_t offset = 0;
};

/// It may be a device's, so nothing in this layer reads or writes it.
inline std::span<std::byte> memory_at(std::uint64_t address, std::uint64_t size_bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): NIXL's callers give pointers as integers.
  return {reinterpret_cast<std::byte*>(address), size_bytes};
}

struct Metadata {
  std::string name;
  Address address;            ///< With an incarnation.
  std::uint64_t host = 0;     ///< As this_host().
  std::uint64_t edition = 0;  ///< It grows whenever the agent's registrations change.
  std::vector<Registration> registrations{};
  std::uint32_t process = 0;  ///< As this_process(), or 0 if the agent does not say.
  std::vector<FileWindow> windows{};
  bool is_partial = false;  ///< It speaks only of the addresses that it registers.
  /// Digests of the registrations that it leaves out, and that share bytes with one that it has.
  std::vector<std::uint64_t> others{};
  std::vector<std::uint64_t> bonds{};

  /// The same for agents whose addresses mean the same bytes. Rarely, for others on their host too.
  [[nodiscard]] std::uint64_t address_space() const {
    return process != 0 ? host ^ process : address.incarnation;
  }

  [[nodiscard]] std::string encode() const;
  /// Whatever is wrong with the bytes gives invalid_argument.
  [[nodiscard]] static Result<Metadata> decode(std::string_view bytes);
};

/// The same for all processes under one running kernel, or 0 if it does not say.
[[nodiscard]] std::uint64_t this_host();
/// A random number of 24 bits, not 0. A forked child has another.
[[nodiscard]] std::uint32_t this_process();

[[nodiscard]] std::string with_checksum(std::string bytes);
/// What was given to with_checksum(), unless it has been cut short or changed since.
[[nodiscard]] Result<std::string_view> without_checksum(std::string_view bytes);

}  // namespace stile::nixl
