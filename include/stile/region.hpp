// Memory that peers may use, and the handles by which they name it.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "stile/error.hpp"

namespace stile {

namespace node {
class Registration;
}

enum class Rights : std::uint8_t {
  none = 0,
  read = 1,    ///< get
  write = 2,   ///< put
  atomic = 4,  ///< every atomic, the fetching ones too
  all = 7,
};

constexpr Rights operator|(Rights a, Rights b) {
  return static_cast<Rights>(static_cast<unsigned>(a) | static_cast<unsigned>(b));
}
constexpr bool allows(Rights granted, Rights wanted) {
  return (granted | wanted) == granted;
}

/// 64 random bits that name one registration. Whoever knows them has its rights.
enum class RegionKey : std::uint64_t {};

/// One byte of a peer's memory.
struct RemoteAddress {
  RegionKey key{};
  std::uint64_t offset = 0;

  friend RemoteAddress operator+(RemoteAddress at, std::uint64_t bytes) {
    return {at.key, at.offset + bytes};
  }
};

/// What a peer needs in order to use a region. As text: "9f3c2a7be01d4c55:2097152:rwa".
/// The size and rights are for the peer's information; only the target enforces them.
struct RegionHandle {
  RegionKey key{};
  std::uint64_t size_bytes = 0;
  Rights rights = Rights::none;

  [[nodiscard]] RemoteAddress at(std::uint64_t offset) const { return {key, offset}; }

  [[nodiscard]] static Result<RegionHandle> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  friend bool operator==(const RegionHandle&, const RegionHandle&) = default;
};

/// A registration of the caller's own memory. Destroying it revokes it.
class Region {
 public:
  explicit Region(std::shared_ptr<node::Registration> registration);
  Region(Region&&) noexcept = default;
  Region& operator=(Region&& other) noexcept;
  ~Region();

  [[nodiscard]] RegionHandle handle() const;
  [[nodiscard]] std::span<std::byte> memory() const;

  /// Sleeps until remote atomics have brought the 64-bit counter at `offset` to
  /// `value` or above. Gives false if the time ran out first, and an error if
  /// there is no aligned word there or the region is revoked.
  [[nodiscard]] Result<bool> wait_until(std::uint64_t offset, std::uint64_t value,
                                        std::chrono::nanoseconds timeout) const;

  /// Once this returns, the memory is never touched under this key again: not
  /// by a half-received put, a held frame, an atomic or a get. It waits for
  /// copies that are under way, never for the network.
  void revoke();

 private:
  std::shared_ptr<node::Registration> registration_;
};

}  // namespace stile
