// Non-blocking TCP, and nothing else.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "os/file.hpp"
#include "stile/address.hpp"
#include "stile/error.hpp"
#include "values/bytes.hpp"

namespace stile::lanes {

/// "cannot do this: the system's reason", from errno.
[[nodiscard]] tl::unexpected<Error> system_failure(const std::string& attempt);

/// Whether the address is this machine's. The kernel also knows of those that no interface lists.
[[nodiscard]] bool is_local(const SocketAddress& address);

/// What came of a read or a write. No bytes and no error means "not now".
struct IoResult {
  std::size_t bytes = 0;
  int error = 0;  ///< An errno. The end of the stream is ECONNRESET too.
};

inline constexpr std::size_t kMaxSlices = 128;

enum class Sending : std::uint8_t {
  copy,
  more,  ///< A copy, with more to follow at once.
};

class Socket {
 public:
  Socket() = default;
  explicit Socket(os::File descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] static Result<Socket> listen(const SocketAddress& address);
  /// The same, whether or not the machine has that address yet.
  [[nodiscard]] static Result<Socket> listen_ahead(const SocketAddress& address);
  /// A second listener on this one's address. It takes the connections that come in by
  /// `device`, and they answer by it. Any others still come to this one.
  [[nodiscard]] Result<Socket> listen_also_on(const std::string& device) const;
  /// Frees a listener's port at once. Closing does not, while a new child process has a copy.
  void stop_listening() const;
  /// Tells the other end that it is over, ahead of closing it.
  void hang_up() const;
  /// Another descriptor for the same socket.
  [[nodiscard]] Result<Socket> duplicate() const;
  /// Returns before the connection is made; a read tells how that went. With a `device`,
  /// the connection leaves by it, and hears nothing that comes in by another. If the caller
  /// `speaks_first`, TCP's third packet waits to go with those bytes.
  [[nodiscard]] static Result<Socket> dial(const std::optional<SocketAddress>& from,
                                           const SocketAddress& to, const std::string& device = {},
                                           bool speaks_first = false, unsigned dscp = 0);
  /// Sends an empty datagram, so that the kernel finds the next hop's link address. It may fail.
  static void knock(const std::optional<SocketAddress>& from, const SocketAddress& to,
                    const std::string& device);
  /// The next connection, or the errno that says why there is none.
  [[nodiscard]] tl::expected<Socket, int> accept() const;
  /// How many are waiting to be accepted.
  [[nodiscard]] std::size_t backlog() const;

  /// Each moves at most `limit` bytes, to or from at most kMaxSlices places.
  [[nodiscard]] IoResult read(std::span<const MutableBytes> into,
                              std::size_t limit = SIZE_MAX) const;
  [[nodiscard]] IoResult write(std::span<const Bytes> from, std::size_t limit = SIZE_MAX,
                               Sending how = Sending::copy) const;
  /// Sends what Sending::more has held back.
  void push() const;
  /// What is copied from now on leaves in bursts of no more than this. Zero is no limit.
  void limit_bursts(std::size_t bytes) { burst_bytes_ = static_cast<std::uint32_t>(bytes); }
  /// Reads what has arrived and throws it away.
  [[nodiscard]] IoResult discard() const;
  [[nodiscard]] std::size_t unread_bytes() const;
  /// The other end has closed or reset it, whatever is still unread.
  [[nodiscard]] bool has_ended() const;
  /// As TCP has measured it.
  [[nodiscard]] std::chrono::microseconds round_trip() const;
  /// The shortest of its measures. One can include TCP's wait to repeat a step of its handshake.
  [[nodiscard]] std::chrono::microseconds least_round_trip() const;
  [[nodiscard]] std::chrono::microseconds round_trip_deviation() const;
  /// Since the peer's kernel last acknowledged anything. Nothing while it has no room for more.
  [[nodiscard]] std::optional<std::chrono::milliseconds> unacknowledged_for() const;
  /// Acknowledged, in order or not. Nothing if the kernel does not count them.
  [[nodiscard]] std::optional<std::uint32_t> packets_delivered() const;
  /// What a full packet carries.
  [[nodiscard]] std::size_t segment_bytes() const;
  /// None of what has been written waits in the socket, or in its machine's queue.
  [[nodiscard]] bool has_all_left() const;
  /// Of one that has been accepted, and has yet to send: since its dial came.
  [[nodiscard]] std::chrono::milliseconds age() const;

  /// It is not readable before it has so many bytes, or has ended. A read still takes what there
  /// is.
  void wake_for(std::size_t bytes) const;
  /// Lets a whole share of a block wait here, not at the sender.
  void widen_receive_buffer() const;

  /// Gives its packets that DSCP from now on.
  void mark(unsigned dscp) const;

  /// Whether closing drops what is unsent and resets the connection.
  void abort_on_close(bool abort) const;
  /// After how much silence the kernel asks whether the other end is still there.
  /// Accepted sockets inherit it from their listener.
  void keep_alive_after(std::chrono::seconds idle) const;
  struct KeepAlive {
    std::uint16_t idle_s = 0;
    std::uint16_t interval_s = 0;  ///< Between questions that get no answer.
  };
  [[nodiscard]] KeepAlive keep_alive() const;
  void set_keep_alive(KeepAlive timing) const;
  struct Silence {
    std::chrono::milliseconds length{};  ///< Since the other kernel last sent anything.
    unsigned unanswered = 0;             ///< Keepalives, window probes or retransmissions.
  };
  [[nodiscard]] Silence silence() const;
  /// Some of what has been written has not been acknowledged.
  [[nodiscard]] bool has_undelivered_bytes() const;

  [[nodiscard]] SocketAddress local_address() const;
  /// All zeros once the connection has been reset.
  [[nodiscard]] SocketAddress remote_address() const;
  [[nodiscard]] int fd() const { return descriptor_.get(); }

 private:
  [[nodiscard]] IoResult write_bursts(std::span<const Bytes> from, std::size_t limit) const;

  os::File descriptor_;
  std::uint32_t burst_bytes_ = 0;
};

}  // namespace stile::lanes
