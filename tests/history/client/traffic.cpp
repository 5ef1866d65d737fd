// Promise 6 counts from the last progress, which may come well after a fault began. So the
// kernel is asked when bytes really left and entered this process. Stile is not.
#include <arpa/inet.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <cerrno>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "client.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds kTick = 25ms;
/// Descriptors are given out lowest first, so none is far above the highest that was seen. But a
/// node that has many sockets begins again above what select() can watch.
constexpr std::size_t kSpareDescriptors = 64;

// The sockets are Stile's, and may be closed at any moment. That is harmless, but through libc
// TSan would call it a race.
template <typename T>
bool get_option(int descriptor, int level, int option, T& value) {
  socklen_t size = sizeof value;
  return syscall(SYS_getsockopt, descriptor, level, option, &value, &size) == 0;
}

struct Connection {
  std::uint64_t cookie = 0;  ///< Tells it from others that have had its descriptor.
  unsigned peer = 0;
  bool dialled = false;  ///< This process is its origin.
  std::int64_t read_bytes = 0;
  std::int64_t written_bytes = 0;
  int unread_bytes = 0;
};

using PeerAndCookie = std::array<std::uint64_t, 2>;

/// With which peers bytes moved since the last look.
struct Traffic {
  std::vector<PeerAndCookie> heard;  ///< Read, as an origin.
  std::bitset<kMaxNodes> asked;      ///< Read, as a target.
  std::bitset<kMaxNodes> answered;   ///< Written, as a target.

  void note_read(const Connection& from) {
    if (from.dialled) {
      heard.push_back({from.peer, from.cookie});
    } else {
      asked.set(from.peer);
    }
  }
};

class Sockets {
 public:
  explicit Sockets(const Options& options)
      : options_(options), known_(FD_SETSIZE + kSpareDescriptors) {}

  Traffic look() {
    Traffic traffic;
    for (std::size_t index = 0; index < known_.size(); ++index) {
      const int descriptor = static_cast<int>(index);
      std::uint64_t cookie = 0;
      if (get_option(descriptor, SOL_SOCKET, SO_COOKIE, cookie) || errno == ENOTSOCK) {
        known_.resize(std::max(known_.size(), index + kSpareDescriptors));
      }
      auto& connection = known_[index];
      if (connection && connection->cookie != cookie) {
        // A dead peer's last bytes are read in the same breath as the socket is closed.
        if (connection->unread_bytes > 0) traffic.note_read(*connection);
        connection.reset();
      }
      if (!connection && cookie != 0) connection = identify(descriptor, cookie);
      if (connection) measure(descriptor, *connection, traffic);
    }
    return traffic;
  }

 private:
  [[nodiscard]] std::optional<Connection> identify(int descriptor, std::uint64_t cookie) const {
    sockaddr_in remote{};
    if (!get_option(descriptor, SOL_SOCKET, SO_PEERNAME, remote)) return std::nullopt;
    const std::uint32_t host = ntohl(remote.sin_addr.s_addr);
    const auto prefix = fmt::format("{}.{}.{}.{}:", host >> 24U, host >> 16U & 255U,
                                    host >> 8U & 255U, host & 255U);
    for (unsigned peer = 0; peer < options_.addresses.size(); ++peer) {
      for (const auto& lane : options_.addresses[peer].lanes) {
        const std::string listener = lane.socket.to_string();
        if (!listener.starts_with(prefix)) continue;
        const bool dialled = listener == prefix + std::to_string(ntohs(remote.sin_port));
        return Connection{.cookie = cookie, .peer = peer, .dialled = dialled};
      }
    }
    return std::nullopt;
  }

  static void measure(int descriptor, Connection& connection, Traffic& traffic) {
    tcp_info info{};
    int unread = 0;
    if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) ||
        syscall(SYS_ioctl, descriptor, FIONREAD, &unread) != 0) {
      return;
    }
    connection.unread_bytes = unread;
    // Neither count includes retransmissions. A FIN counts as one byte, and is no answer.
    const auto read = static_cast<std::int64_t>(info.tcpi_bytes_received) - unread;
    const auto written = static_cast<std::int64_t>(info.tcpi_bytes_sent - info.tcpi_bytes_retrans +
                                                   info.tcpi_notsent_bytes);
    if (grew(connection.read_bytes, read)) traffic.note_read(connection);
    if (grew(connection.written_bytes, written) && !connection.dialled) {
      traffic.answered.set(connection.peer);
    }
  }

  static bool grew(std::int64_t& highest_bytes, std::int64_t bytes) {
    return bytes > std::exchange(highest_bytes, std::max(highest_bytes, bytes)) + 1;
  }

  const Options& options_;
  std::vector<std::optional<Connection>> known_;  ///< By descriptor.
};

}  // namespace

// Not the watchdog's work: waiting for a socket's lock must not pass for a gap in scheduling.
void run_traffic_watch(const std::stop_token& stop, Client& client) {
  Sockets sockets(client.options);
  for (std::int64_t since_ns = now_ns(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kTick);
    const std::int64_t start_ns = now_ns();
    const Traffic traffic = sockets.look();
    client.recorder.write(Record("traffic")
                              .with("since_ns", std::exchange(since_ns, start_ns))
                              .with("heard", traffic.heard)
                              .with("asked", traffic.asked.to_ulong())
                              .with("answered", traffic.answered.to_ulong()));
  }
}

}  // namespace history
