#include "os/request_server.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <new>
#include <system_error>

#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile::os {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kTick{100};
constexpr milliseconds kTimeToAsk{50};

/// How long a connection, on which we have sent nothing, has waited to be accepted. If that did not
/// count toward its time to ask, a flood would come faster than it was accepted.
milliseconds time_queued(const File& client) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(client.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return milliseconds(info.tcpi_last_data_sent);
}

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
  thread_ = start_thread([this] { run(); });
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
    if (time_until_room() == Clock::duration::zero()) accept_one();
  }
}

bool RequestServer::wait_for_work() {
  watched_.assign({{.fd = stop_.get(), .events = POLLIN}});
  const auto until_room = std::chrono::ceil<milliseconds>(time_until_room());
  const bool full = until_room > milliseconds::zero();
  // With no room or no descriptors the socket stays readable, and watching it would spin.
  if (!accept_failed_ && !full) watched_.push_back({.fd = listening_, .events = POLLIN});
  for (const Client& client : clients_) {
    const short events = client.reply.empty() ? POLLIN : POLLOUT;
    watched_.push_back({.fd = client.socket.get(), .events = events});
  }
  const bool idle = clients_.empty() && !accept_failed_;
  const milliseconds timeout = full ? until_room : kTick;
  ::poll(watched_.data(), watched_.size(), idle ? -1 : static_cast<int>(timeout.count()));
  return watched_.front().revents == 0;
}

RequestServer::Clock::duration RequestServer::time_until_room() const {
  if (clients_.size() < rules_.max_clients) return {};
  return std::max(clients_.front().safe_until - Clock::now(), Clock::duration::zero());
}

void RequestServer::accept_one() {
  File socket = File::closed_on_fork(
      [&] { return ::accept4(listening_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); });
  accept_failed_ = !socket && errno != EAGAIN;
  if (!socket || (rules_.admits != nullptr && !rules_.admits(socket))) return;
  // Making room, where a refusal would let a few stuck clients shut out the operator.
  if (clients_.size() == rules_.max_clients) clients_.erase(clients_.begin());
  const auto now = Clock::now();
  const auto safe_until = now - time_queued(socket) + kTimeToAsk;
  clients_.push_back({std::move(socket), now + rules_.timeout, safe_until});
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
    const std::size_t end = rules_.find_ending(client.request);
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

}  // namespace stile::os
