// One libfabric operation, written out as the operations of Stile's that it takes: its parts.
//
// All the memory that it will need is taken while it is built, before anything is issued.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "outcome.hpp"
#include "stile/endpoint.hpp"
#include "stray_check.hpp"

namespace stile::fabric {

struct Part {
  enum class Kind : std::uint8_t { put, get, atomic, ping };

  Kind kind = Kind::ping;
  RemoteAddress remote{};
  std::span<std::byte> local{};
  std::vector<std::byte> copy{};    ///< What `local` refers to, if it is not the caller's.
  std::uint64_t checked_bytes = 0;  ///< If not zero, it only checks a put or a get of so many.

  Atomic atomic{};                  ///< But for its address.
  const void* operand = nullptr;    ///< Where atomic.operand has yet to be read from.
  const void* comparand = nullptr;  ///< Likewise for atomic.expected.
  void* result = nullptr;           ///< For the old value, or for what a get has brought to `copy`.

  void load_operands();
  void store_result(std::uint64_t value) const;
  [[nodiscard]] Status issue(Endpoint& endpoint, Tag tag);
};

struct Operation {
  /// A list of one, so that a queue can take it without allocating.
  std::list<Outcome> outcome;
  bool fenced = false;
  bool injected = false;

  /// The target judges each part by itself, but a rejection must mean that nothing was applied.
  /// So several parts go behind a fence, and ahead of it go checks: parts that change nothing,
  /// over all of each remote segment, since a grant may have gaps.
  std::vector<Part> checks{};
  std::vector<Part> parts{};

  // Its Peer's. Checks count as parts here.
  std::size_t issued = 0;
  std::size_t completed = 0;
  bool held = false;
  Trials trials{};                            ///< Of the keys that it is the first to bring.
  std::shared_ptr<Relay> relay{};             ///< If its index is one.
  std::unique_ptr<StrayCheck> stray_check{};  ///< If trials at other Peers may be ahead of it.

  [[nodiscard]] std::size_t size() const { return checks.size() + parts.size(); }
  [[nodiscard]] Part& operator[](std::size_t at) {
    return at < checks.size() ? checks[at] : parts[at - checks.size()];
  }
  /// Hands over what its gets have brought to their copies, once all have succeeded.
  void deliver() const;
  /// Whether it writes to the caller's memory.
  [[nodiscard]] bool reads() const;
};

[[nodiscard]] bool is_rejection(Errc code);

/// Stops at the highest offset, since one that wrapped around could be in bounds again.
[[nodiscard]] RemoteAddress remote_address(std::uint64_t key, std::uint64_t start,
                                           std::uint64_t bytes_on);

}  // namespace stile::fabric
