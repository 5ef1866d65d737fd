#include "values/request_server.hpp"

#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <new>
#include <system_error>

#include "values/signals_blocked.hpp"
#include "values/uncancellable.hpp"

namespace stile::values {
namespace {

constexpr int kTickMilliseconds = 100;

/// Not merely its sending side, which a client may close once it has asked.
bool has_hung_up(const File& client) {
  pollfd state{.fd = client.get()};
  return ::poll(&state, 1, 0) > 0;
}

}  // namespace

Result<std::unique_ptr<RequestServer>> RequestServer::start(int listening, const Rules& rules,
                                                            Answer answer) {
  const auto refusal = [](const std::error_code& error) {
    return fail(Errc::system, fmt::format("cannot start a server's thread: {}", error.message()));
  };
  File stop(::eventfd(0, EFD_CLOEXEC));
  if (!stop) return refusal({errno, std::generic_category()});
  try {
    return std::make_unique<RequestServer>(listening, std::move(stop), rules, std::move(answer));
  } catch (const std::system_error& error) {
    return refusal(error.code());
  }
}

RequestServer::RequestServer(int listening, File stop, const Rules& rules, Answer answer)
    : listening_(listening), stop_(std::move(stop)), rules_(rules), answer_(std::move(answer)) {
  clients_.reserve(rules.max_clients);
  watched_.reserve(rules.max_clients + 2);
  const SignalsBlocked blocked;
  thread_ = std::thread([this] { run(); });
}

RequestServer::~RequestServer() {
  const Uncancellable uncancellable;
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

void RequestServer::run() {
  while (wait_for_work()) {
    std::erase_if(clients_, [this](Client& client) {
      try {
        return !serve(client) || Clock::now() > client.deadline;
      } catch (const std::bad_alloc&) {
        return true;  // It may ask again.
      }
    });
    accept_one();
  }
}

bool RequestServer::wait_for_work() {
  watched_.assign({{.fd = stop_.get(), .events = POLLIN}});
  // With no descriptors left the socket stays readable, and watching it would spin.
  if (!accept_failed_) watched_.push_back({.fd = listening_, .events = POLLIN});
  for (const Client& client : clients_) {
    const short events = client.reply.empty() ? POLLIN : POLLOUT;
    watched_.push_back({.fd = client.socket.get(), .events = events});
  }
  const bool idle = clients_.empty() && !accept_failed_;
  ::poll(watched_.data(), watched_.size(), idle ? -1 : kTickMilliseconds);
  return watched_.front().revents == 0;
}

void RequestServer::accept_one() {
  File socket = File::closed_on_fork(
      [&] { return ::accept4(listening_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); });
  accept_failed_ = !socket && errno != EAGAIN;
  if (!socket || (rules_.admits != nullptr && !rules_.admits(socket))) return;
  // Making room, where a refusal would let a few stuck clients shut out the operator.
  if (clients_.size() == rules_.max_clients) clients_.erase(clients_.begin());
  clients_.push_back({std::move(socket), Clock::now() + rules_.patience});
}

bool RequestServer::serve(Client& client) {
  while (client.reply.empty()) {
    std::array<char, 4096> buffer{};
    const std::size_t room = rules_.max_request_bytes - client.request.size();
    if (room == 0) return false;
    const ssize_t count =
        ::recv(client.socket.get(), buffer.data(), std::min(room, buffer.size()), 0);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    client.request.append(buffer.data(), count);
    const std::size_t end = client.request.find(rules_.ending);
    if (end == std::string::npos) continue;
    // It has given up, perhaps while this process was stopped, and has reported a failure.
    if (has_hung_up(client.socket)) return false;
    client.reply = answer_(std::string_view(client.request).substr(0, end));
    break;
  }
  const std::string_view unsent = std::string_view(client.reply).substr(client.sent_bytes);
  const ssize_t count = ::send(client.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  client.sent_bytes += count;
  return client.sent_bytes < client.reply.size();
}

}  // namespace stile::values
