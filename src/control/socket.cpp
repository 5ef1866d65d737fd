#include "control/socket.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <thread>

namespace stile::control {
namespace {

using os::cannot;
using os::File;
using Clock = std::chrono::steady_clock;

constexpr uid_t kRoot = 0;
constexpr std::chrono::milliseconds kBetweenDials{10};
constexpr std::size_t kMaxReplyBytes = std::size_t{256} << 20U;

Result<sockaddr_un> socket_address(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  // An empty name would be an abstract socket, which has no file mode to guard it.
  if (*path.c_str() == '\0' || path.native().size() >= sizeof address.sun_path) {
    return fail(Errc::invalid_argument,
                fmt::format("the control socket's path \"{}\" must have 1 to {} bytes",
                            path.native(), sizeof address.sun_path - 1));
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  return address;
}

bool connect_to(const File& socket, const sockaddr_un& address) {
  return ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

File nonblocking_socket() {
  return File::closed_on_fork(
      [] { return ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0); });
}

/// As `stile` has it, in a directory that is open to all.
std::string default_socket_name() {
  return fmt::format("stile-{}.control", ::geteuid());
}

bool is_at(const std::filesystem::path& path, ino_t file) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && status.st_ino == file;
}

tl::unexpected<Error> in_use(const std::filesystem::path& path) {
  return fail(Errc::system,
              fmt::format("{} is in use by another process; choose another path", path.native()));
}

/// Held from finding a socket dead until ours listens, as until then ours looks dead too.
/// It is a file beside the socket, since any user could keep the directory locked.
class StartLock {
 public:
  explicit StartLock(const std::filesystem::path& socket)
      : socket_(socket), path_(socket.native() + ".starting") {}
  StartLock(const StartLock&) = delete;
  StartLock& operator=(const StartLock&) = delete;
  ~StartLock() {
    if (held_) ::unlink(path_.c_str());
  }

  /// Does not wait: whoever has it is about to have the socket.
  [[nodiscard]] Status take() {
    File file(::open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC,
                     S_IRUSR | S_IWUSR));
    struct stat status {};
    if (!file || ::fstat(file.get(), &status) != 0) return cannot("listen on", socket_);
    if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
      return errno == EWOULDBLOCK ? in_use(socket_) : cannot("lock", path_);
    }
    if (!is_at(path_, status.st_ino)) return in_use(socket_);  // Its holder has just finished.
    held_ = std::move(file);
    return {};
  }

 private:
  const std::filesystem::path& socket_;
  const std::filesystem::path path_;
  File held_;
};

Status remove_leftover(const std::filesystem::path& path, const sockaddr_un& address) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) {
    return fail(Errc::invalid_argument,
                fmt::format("{} exists and is not a socket; choose another path", path.native()));
  }
  const File probe = nonblocking_socket();
  if (probe && (connect_to(probe, address) || errno == EAGAIN)) return in_use(path);
  if (errno != ECONNREFUSED || ::unlink(path.c_str()) != 0) return cannot("replace", path);
  return {};
}

Result<std::string> receive_line(const File& socket, const std::filesystem::path& path) {
  std::string line;
  for (auto deadline = Clock::now() + kTimeout; !line.ends_with('\n');) {
    std::array<char, 16384> buffer{};
    const ssize_t count = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (count < 0 && may_try_again(socket, POLLIN, deadline)) continue;
    if (count <= 0) return cannot("hear from", path, count == 0 ? ECONNRESET : errno);
    if (line.size() > kMaxReplyBytes) return cannot("hear from", path, EMSGSIZE);
    line.append(buffer.data(), count);
    deadline = Clock::now() + kTimeout;
  }
  line.pop_back();
  return line;
}

std::size_t find_end_of_line(std::string_view received) {
  return received.find('\n');
}

}  // namespace

bool is_our_user_or_root(const File& connection) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  return ::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         (credentials.uid == ::geteuid() || credentials.uid == kRoot);
}

bool may_try_again(const File& socket, short events, Clock::time_point deadline) {
  if (errno != EAGAIN) return false;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  if (left.count() <= 0) {
    errno = ETIMEDOUT;
    return false;
  }
  if (events == 0) {
    std::this_thread::sleep_for(kBetweenDials);
  } else {
    pollfd wanted{.fd = socket.get(), .events = events};
    ::poll(&wanted, 1, static_cast<int>(left.count()));
  }
  return true;
}

Result<File> dial_and_send(const std::filesystem::path& path, std::string_view line) {
  const auto address = socket_address(path);
  if (!address) return tl::unexpected(address.error());
  const auto deadline = Clock::now() + kTimeout;
  File socket = nonblocking_socket();
  while (!socket || !connect_to(socket, *address)) {
    // Nothing announces room in a full backlog.
    if (!socket || !may_try_again(socket, 0, deadline)) return cannot("reach a node at", path);
  }
  // Anybody could have taken that name first. Root may well mean another user's node by any other.
  if (path.filename() == default_socket_name() && !is_our_user_or_root(socket)) {
    return fail(Errc::access_denied,
                fmt::format("cannot trust {}: another user listens there", path.native()));
  }
  while (!line.empty()) {
    const ssize_t count = ::send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL);
    if (count < 0 && !may_try_again(socket, POLLOUT, deadline)) return cannot("send to", path);
    if (count > 0) line.remove_prefix(count);
  }
  return socket;
}

Result<std::string> ask(const std::filesystem::path& socket, std::string_view request,
                        std::string_view if_unanswered) {
  const auto connection = dial_and_send(socket, fmt::format("{}\n", request));
  if (!connection) return tl::unexpected(connection.error());
  auto reply = receive_line(*connection, socket);
  if (reply) return reply;
  return fail(reply.error().code(), fmt::format("{}{}", reply.error().message(), if_unanswered));
}

Result<std::unique_ptr<Listener>> Listener::start(const std::filesystem::path& socket,
                                                  os::RequestServer::Answer answer) {
  // It is made first, so that the file has an owner whatever fails next.
  auto listener = std::make_unique<Listener>(socket);
  if (auto listening = listener->listen(); !listening) return tl::unexpected(listening.error());
  auto server = os::RequestServer::start(listener->socket_.get(),
                                         {.find_ending = find_end_of_line,
                                          .max_request_bytes = kMaxRequestBytes,
                                          .max_clients = kMaxClients,
                                          .timeout = kTimeout,
                                          .admits = is_our_user_or_root},
                                         std::move(answer));
  if (!server) return tl::unexpected(server.error());
  listener->server_ = std::move(*server);
  return listener;
}

Status Listener::listen() {
  const auto address = socket_address(path_);
  if (!address) return tl::unexpected(address.error());
  StartLock lock(path_);
  if (auto locked = lock.take(); !locked) return locked;
  if (auto removed = remove_leftover(path_, *address); !removed) return removed;

  socket_ = nonblocking_socket();
  struct stat file {};
  // Linux gives the file the mode that the socket has at bind(), so it is never open to others.
  if (!socket_ || ::fchmod(socket_.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&*address), sizeof *address) != 0 ||
      ::lstat(path_.c_str(), &file) != 0) {
    return cannot("listen on", path_);
  }
  bound_ = file.st_ino;
  if (::listen(socket_.get(), SOMAXCONN) != 0) return cannot("listen on", path_);
  return {};
}

Listener::~Listener() {
  server_.reset();
  // Someone may have removed our socket by hand and made their own.
  if (bound_ && is_at(path_, *bound_)) ::unlink(path_.c_str());
}

}  // namespace stile::control
