#include "control/socket.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <new>
#include <optional>
#include <vector>

#include "values/signals_blocked.hpp"

namespace stile::control {
namespace {

using values::cannot;
using values::File;

constexpr uid_t kRoot = 0;
constexpr int kTickMilliseconds = 100;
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

std::optional<uid_t> peer_user(const File& socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) return {};
  return credentials.uid;
}

Status remove_leftover(const std::filesystem::path& path, const sockaddr_un& address) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) {
    return fail(Errc::invalid_argument,
                fmt::format("{} exists and is not a socket; choose another path", path.native()));
  }
  const File probe = nonblocking_socket();
  if (probe && (connect_to(probe, address) || errno == EAGAIN)) {
    return fail(Errc::system,
                fmt::format("{} is in use by another process; choose another path", path.native()));
  }
  if (errno != ECONNREFUSED || ::unlink(path.c_str()) != 0) return cannot("replace", path);
  return {};
}

Result<File> dial(const std::filesystem::path& path) {
  const auto address = socket_address(path);
  if (!address) return tl::unexpected(address.error());
  File socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval patience{.tv_sec = kPatience.count()};
  if (!socket ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience) != 0 ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience) != 0 ||
      !connect_to(socket, *address)) {
    return cannot("reach a node at", path);
  }
  return socket;
}

}  // namespace

Result<std::string> ask(const std::filesystem::path& socket, std::string_view request) {
  const auto connection = dial(socket);
  if (!connection) return tl::unexpected(connection.error());
  const std::string line = fmt::format("{}\n", request);
  if (::send(connection->get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
    return cannot("send to", socket);
  }

  std::string reply;
  while (!reply.ends_with('\n')) {
    std::array<char, 16384> buffer{};
    const ssize_t count = ::recv(connection->get(), buffer.data(), buffer.size(), 0);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return cannot("hear from", socket, errno == EAGAIN ? ETIMEDOUT : errno);
    if (count == 0) return cannot("hear from", socket, ECONNRESET);
    if (reply.size() > kMaxReplyBytes) return cannot("hear from", socket, EMSGSIZE);
    reply.append(buffer.data(), count);
  }
  reply.pop_back();
  return reply;
}

Result<std::unique_ptr<Listener>> Listener::start(const std::filesystem::path& socket,
                                                  Answer answer) {
  const auto address = socket_address(socket);
  if (!address) return tl::unexpected(address.error());
  if (auto removed = remove_leftover(socket, *address); !removed) {
    return tl::unexpected(removed.error());
  }

  File stop(::eventfd(0, EFD_CLOEXEC));
  File listening = nonblocking_socket();
  // Linux gives the file the mode that the socket has at bind(), so it is never open to others.
  if (!stop || !listening || ::fchmod(listening.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::bind(listening.get(), reinterpret_cast<const sockaddr*>(&*address), sizeof *address) != 0 ||
      ::listen(listening.get(), SOMAXCONN) != 0) {
    return cannot("listen on", socket);
  }
  return std::make_unique<Listener>(socket, std::move(listening), std::move(stop),
                                    std::move(answer));
}

Listener::Listener(std::filesystem::path path, File socket, File stop, Answer answer)
    : path_(std::move(path)),
      socket_(std::move(socket)),
      stop_(std::move(stop)),
      answer_(std::move(answer)) {
  ::lstat(path_.c_str(), &bound_);
  const values::SignalsBlocked blocked;
  thread_ = std::thread([this] { run(); });
}

Listener::~Listener() {
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
  // Someone may have removed our socket by hand and made their own.
  struct stat now {};
  if (::lstat(path_.c_str(), &now) == 0 && now.st_ino == bound_.st_ino) ::unlink(path_.c_str());
}

void Listener::run() {
  for (;;) {
    try {
      if (!wait_for_work()) return;
      std::erase_if(clients_, [this](Client& client) {
        return !serve(client) || Clock::now() > client.deadline;
      });
      accept_one();
    } catch (const std::bad_alloc&) {
      // Those who were asking are hung up on, and may ask again.
      clients_.clear();
      pollfd stop{.fd = stop_.get(), .events = POLLIN};
      if (::poll(&stop, 1, kTickMilliseconds) > 0) return;
    }
  }
}

bool Listener::wait_for_work() {
  std::vector<pollfd> watched = {{.fd = stop_.get(), .events = POLLIN}};
  // With no descriptors left the socket stays readable, and watching it would spin.
  if (!accept_failed_) watched.push_back({.fd = socket_.get(), .events = POLLIN});
  for (const Client& client : clients_) {
    const short events = client.unsent_reply.empty() ? POLLIN : POLLOUT;
    watched.push_back({.fd = client.socket.get(), .events = events});
  }
  const bool idle = clients_.empty() && !accept_failed_;
  ::poll(watched.data(), watched.size(), idle ? -1 : kTickMilliseconds);
  return watched.front().revents == 0;
}

void Listener::accept_one() {
  File socket = File::closed_on_fork(
      [&] { return ::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); });
  accept_failed_ = !socket && errno != EAGAIN;
  if (!socket) return;
  // The file's mode should have kept others out, but a mode can be changed.
  const auto user = peer_user(socket);
  if (user != ::geteuid() && user != kRoot) return;
  // Making room, where a refusal would let a few stuck clients shut out the operator.
  if (clients_.size() == kMaxClients) clients_.pop_front();
  clients_.push_back({std::move(socket), Clock::now() + kPatience});
}

bool Listener::serve(Client& client) {
  if (client.unsent_reply.empty()) {
    std::array<char, kMaxRequestBytes> buffer{};
    const std::size_t room = kMaxRequestBytes - client.request.size();
    const ssize_t count = ::recv(client.socket.get(), buffer.data(), room, 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    client.request.append(buffer.data(), count);
    const std::size_t end = client.request.find('\n');
    if (end == std::string::npos) return client.request.size() < kMaxRequestBytes;
    client.unsent_reply = answer_(std::string_view(client.request).substr(0, end)) + '\n';
  }
  const ssize_t count = ::send(client.socket.get(), client.unsent_reply.data(),
                               client.unsent_reply.size(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  client.unsent_reply.erase(0, count);
  return !client.unsent_reply.empty();
}

}  // namespace stile::control
