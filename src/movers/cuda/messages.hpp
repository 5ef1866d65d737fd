// What a puller and the peer's packer say to each other, on a local socket of their own. Each
// request has one answer, and the next leaves only when the buffer that it names has been read.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "memory/cuda.hpp"
#include "os/file.hpp"
#include "stile/stride.hpp"

namespace stile::movers::cuda {

/// The size of each buffer, and so the most that one request may name.
inline constexpr std::size_t kStepBytes = 2 << 20;
inline constexpr std::size_t kMostSources = 1024;

struct Source {
  std::uint64_t address = 0;
  std::uint64_t size_bytes = 0;
  Stride stride{};
};

/// It is sent without the sources that it does not use.
struct Request {
  std::uint32_t device = 0;  ///< As in the lender's Place::device.
  std::uint32_t can_import = 0;
  std::array<Source, kMostSources> sources{};
};

/// In place of a request. The puller hangs up only later, when it has given up the buffer.
inline constexpr std::byte kClosing{};

struct Answer {
  enum class Where : std::uint64_t { nowhere, device, host };

  Where where = Where::nowhere;  ///< The sources are there, back to back.
  std::uint64_t host_address = 0;
  memory::cuda::IpcHandle handle{};
};

/// Waits for the next, and gives its size. That is zero if either end has hung up.
template <typename Message>
[[nodiscard]] std::size_t receive(const os::File& socket, Message& message) {
  for (pollfd readable{socket.get(), POLLIN, 0};; ::poll(&readable, 1, -1)) {
    const ssize_t size = ::recv(socket.get(), &message, sizeof message, MSG_DONTWAIT);
    if (size >= 0) return static_cast<std::size_t>(size);
    if (errno != EAGAIN && errno != EINTR) return 0;
  }
}

[[nodiscard]] inline bool send(const os::File& socket, const void* message, std::size_t size) {
  return ::send(socket.get(), message, size, MSG_DONTWAIT | MSG_NOSIGNAL) ==
         static_cast<ssize_t>(size);
}

}  // namespace stile::movers::cuda
