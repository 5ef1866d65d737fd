// The control socket, from both ends. A connection carries one line to the
// server and one line back.
#pragma once

#include <sys/stat.h>

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "os/file.hpp"
#include "os/request_server.hpp"
#include "stile/error.hpp"

namespace stile::control {

inline constexpr std::size_t kMaxRequestBytes = 4096;
inline constexpr std::size_t kMaxClients = 16;
inline constexpr std::chrono::seconds kTimeout{5};

/// A socket file's mode should have kept other clients out, but a mode can be changed.
[[nodiscard]] bool is_our_user_or_root(const os::File& connection);

/// After a call that failed. False, with errno set, if that was for good or the time is up.
/// The deadline is ours to keep: the kernel's would begin again after every signal.
[[nodiscard]] bool may_try_again(const os::File& socket, short events,
                                 std::chrono::steady_clock::time_point deadline);

/// The connection does not block.
[[nodiscard]] Result<os::File> dial_and_send(const std::filesystem::path& path,
                                             std::string_view line);

/// Sends `request` and returns the reply, both without their newline. If the request has gone and
/// no reply comes, `if_unanswered` ends the error's message.
[[nodiscard]] Result<std::string> ask(const std::filesystem::path& socket, std::string_view request,
                                      std::string_view if_unanswered = {});

/// The socket's file, and the thread that serves it.
class Listener {
 public:
  /// `answer` gives the reply with its newline.
  [[nodiscard]] static Result<std::unique_ptr<Listener>> start(const std::filesystem::path& socket,
                                                               os::RequestServer::Answer answer);

  explicit Listener(std::filesystem::path path) : path_(std::move(path)) {}
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  /// For a caller that serves the socket itself.
  [[nodiscard]] Status listen();
  [[nodiscard]] int socket() const { return socket_.get(); }

 private:
  const std::filesystem::path path_;
  os::File socket_;
  std::optional<ino_t> bound_;  // The file, once there is one.
  std::unique_ptr<os::RequestServer> server_;
};

}  // namespace stile::control
