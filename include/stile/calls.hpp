// Calls: a few bytes to a handler in the peer's node, and a small result. Stile's own upper layers
// are built on them. An application usually wants Endpoint::notify() instead.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <type_traits>

#include "stile/address.hpp"
#include "stile/error.hpp"
#include "stile/notifications.hpp"
#include "stile/process_local.hpp"
#include "stile/region.hpp"

namespace stile {

namespace node {
class Services;
}

/// The longest notification, with a header.
inline constexpr std::size_t kMaxCallBytes = kMaxNotificationBytes + 64;
inline constexpr std::size_t kMaxResultBytes = 64;

/// Names a handler. The numbers below `first_free` are Stile's.
enum class Service : std::uint16_t {
  /// Every node has it. The request becomes a notification, unless the status is try_again: unlike
  /// Endpoint::notify(), a call does not wait for room.
  notifications = 1,
  inbox,
  transfers,
  tickets,
  /// Every node has it. The request is an array of KeyDigest. Bit i % 8 of the result's byte i / 8
  /// is clear only if the node has never given out key i. It may be set for another's key: about
  /// once in 60 when the node has made 100,000 regions and grants, and almost always after 2
  /// million.
  keys,
  /// Every node after 0.3.0 has it. The request is empty, and the result is an Intake.
  intake,
  /// Which of an outbox's blocks have been released. A node has it from its first inbox on.
  releases = 16,
  first_free = 1024,
};

/// Lets a sender that is held tell a long line from a receiver that takes nothing. Only a change
/// means anything.
struct Intake {
  std::uint64_t notifications = 0;  ///< Grows as one is taken, unless that had been set aside.
  std::uint64_t blocks = 0;         ///< Grows as one arrives in the inbox, and as it is taken.
};

/// Stands for a key in a question to a process that must not learn it.
struct KeyDigest {
  /// `asked` is that process's incarnation.
  [[nodiscard]] static KeyDigest of(RegionKey key, std::uint64_t asked) noexcept;

  std::array<unsigned char, 16> bytes{};
};

struct CallResult {
  /// The handler's own, or not_found if the peer has no such service. It stops no endpoint.
  Errc status = Errc::ok;
  std::uint8_t size = 0;
  std::array<std::byte, kMaxResultBytes> data{};

  [[nodiscard]] std::span<const std::byte> bytes() const { return std::span(data).first(size); }

  template <typename T>
  [[nodiscard]] static CallResult of(const T& value, Errc status = Errc::ok) {
    static_assert(sizeof value <= kMaxResultBytes);
    static_assert(std::has_unique_object_representations_v<T>, "padding would leak");
    CallResult result{.status = status, .size = sizeof value};
    std::memcpy(result.data.data(), &value, sizeof value);
    return result;
  }
  /// Nothing, unless it has just the size of one.
  template <typename T>
  [[nodiscard]] std::optional<T> as() const {
    static_assert(sizeof(T) <= kMaxResultBytes && std::is_trivially_copyable_v<T>);
    if (size != sizeof(T)) return std::nullopt;
    T value;
    std::memcpy(static_cast<void*>(&value), data.data(), sizeof value);
    return value;
  }
};

struct Call {
  Service service{};
  std::span<const std::byte> request{};  ///< Up to kMaxCallBytes. It is copied.
  /// Filled in, if given, before the call completes with ok. It must last until the completion.
  CallResult* result = nullptr;
  /// Handle it only after everything issued before it. Otherwise only fences order it.
  bool in_order = true;
};

class Doorbell;

/// Who made a call. It is valid only while the handler runs.
struct Caller {
  const Address& address;  ///< Its node's, with the incarnation that the handshake proved.
  /// The same for all calls of one endpoint, and no other's, until this node forgets that endpoint:
  /// at least 40 s after its last connection.
  std::uint64_t session = 0;
  /// A fencing token, by this machine's CLOCK_BOOTTIME. From then on the caller may have reset its
  /// endpoint and gone on with a successor. This process can be paused at any point, so what the
  /// handler changes outside it should refuse the change after that time.
  std::chrono::nanoseconds expires_at{};
};

class CallHandler {
 public:
  /// Runs once for each call, on one of the node's I/O threads, and holds up the caller's endpoint
  /// meanwhile. So it must not sleep, nor call Node::serve(), Node::snapshot() or Serving::stop().
  /// Calls of one endpoint never overlap; those of several may. The request is the peer's, so
  /// check it.
  [[nodiscard]] virtual CallResult handle(const Caller& caller,
                                          std::span<const std::byte> request) noexcept = 0;
  /// Asked after each call. The doorbell that it gives, if any, is rung once the caller's endpoint
  /// is no longer held up, which is cheaper than to wake a thread in handle(). Serving::stop()
  /// waits for that.
  [[nodiscard]] virtual Doorbell* doorbell_to_ring() noexcept { return nullptr; }

 protected:
  ~CallHandler() = default;
};

/// From Node::serve(). The service lasts as long as this, which may outlive the node.
class Serving {
 public:
  Serving(std::shared_ptr<node::Services> services, Service service);
  Serving(Serving&&) noexcept = default;
  Serving& operator=(Serving&& other) noexcept;
  ~Serving();

  /// On return the handler is not running, and later calls get not_found. Several threads may call
  /// it at once.
  void stop();

 private:
  detail::ProcessLocal<node::Services> services_;
  Service service_;
};

}  // namespace stile
