// A way to move payload, as a node sees it: whom it reaches, what it is good for, and a mover for
// each connection. To add one is to give it to Movers::add(); the driver knows none by name.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "movers/mover.hpp"

namespace stile::movers {

enum class Role : std::uint8_t { dialler, listener };

/// The same at both ends of one connection. Nobody can make it the same for another.
using Binding = std::array<std::uint8_t, 32>;

/// It stays in a core's cache.
inline constexpr std::size_t kScratchBytes = 256 << 10;

/// What a mover may ask of its connection, which outlives all calls but close() and stage().
class Owner {
 public:
  /// The calling thread's, until poll() returns. A node has thousands of movers, and only those
  /// that are inside poll() need a buffer.
  [[nodiscard]] virtual std::span<std::byte, kScratchBytes> scratch() = 0;
  /// Makes a system call that the peer can block for ever. False if it was not made.
  ///
  /// The connection may end meanwhile, and the mover with it. This then throws instead of
  /// returning. So the call, and the destructors on the way, may touch only the stack and
  /// scratch().
  [[nodiscard]] virtual bool wait_for_peer(const std::function<void()>& call) {
    call();
    return true;
  }

 protected:
  ~Owner() = default;
};

/// Any thread may use it.
class Kind {
 public:
  /// On the wire, ahead of each of its movers' messages. Zero declines.
  enum class Number : std::uint8_t { none, same_host, verbs, cuda_ipc };

  struct Setting {
    Role role{};
    Binding binding{};
    unsigned lane = 0;
    Owner& owner;
    /// From any thread, when a pull has ended or there is a message. Not once close() has returned.
    std::function<void()> wake{};
  };

  virtual ~Kind() = default;

  [[nodiscard]] virtual Number number() const = 0;
  /// Whether to try it on this lane of ours, to a peer that may be on this host or cannot be.
  [[nodiscard]] virtual bool reaches(unsigned lane, bool may_share_host) const = 0;
  /// If not, a node that has met a GPU does without it.
  [[nodiscard]] virtual bool reaches_devices() const = 0;
  /// Whether that source or destination is better moved than sent. It makes no system call.
  [[nodiscard]] virtual bool suits(const Place& place) const = 0;
  /// Null if there is no room for another now. A dialler asks again, and a listener declines.
  [[nodiscard]] virtual std::unique_ptr<Mover> make(const Setting& setting) const = 0;
  /// For a kind that can use only pinned memory. That lasts as long as the result.
  [[nodiscard]] virtual Result<std::shared_ptr<void>> expose(MutableBytes /*memory*/,
                                                             bool /*readable*/) const {
    return nullptr;
  }
};

}  // namespace stile::movers
