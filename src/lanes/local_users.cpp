#include "lanes/local_users.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "values/text.hpp"

namespace stile::lanes {
namespace {

template <typename Body>
struct Message {
  nlmsghdr header;
  Body body;
};

void write_ip(const SocketAddress& address, void* into) {
  const auto ip =
      std::span(address.ip).last(address.is_ipv4() ? sizeof(in_addr) : sizeof(in6_addr));
  std::memcpy(into, ip.data(), ip.size());
}

uid_t overflow_user() {
  constexpr uid_t kUsual = 65534;
  const std::string text = os::read_small_file("/proc/sys/kernel/overflowuid", 16).value_or("");
  return values::parse_digits<uid_t>(text.substr(0, text.find('\n'))).value_or(kUsual);
}

}  // namespace

LocalUsers::LocalUsers()
    : diagnostics_(os::File::closed_on_fork(
          [] { return ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG); })),
      first_user_(::geteuid()),
      overflow_user_(overflow_user()) {}

bool LocalUsers::can_tell() const {
  const auto probe = SocketAddress::parse("127.0.0.1:0").and_then(Socket::listen);
  return !probe || owner_of(probe->local_address(), {}).has_value();
}

bool LocalUsers::trusts(const Socket& accepted) const {
  const auto user = owner_of(accepted.remote_address(), accepted.local_address());
  if (!user || *user == overflow_user_) return false;
  return *user == 0 || *user == first_user_ || *user == ::geteuid();
}

std::optional<uid_t> LocalUsers::owner_of(const SocketAddress& local,
                                          const SocketAddress& remote) const {
  Message<inet_diag_req_v2> request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = local.is_ipv4() ? AF_INET : AF_INET6;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(local.port);
  id.idiag_dport = htons(remote.port);
  write_ip(local, &id.idiag_src);
  write_ip(remote, &id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  // The kernel answers within send().
  const std::lock_guard lock(asking_);
  Message<inet_diag_msg> reply{};
  if (::send(diagnostics_.get(), &request, sizeof request, 0) < 0 ||
      ::recv(diagnostics_.get(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  // A socket that has been closed reads as root's, and for one that is gone a listener may answer.
  const bool is_listener = reply.body.idiag_state == TCP_LISTEN;
  if (reply.body.idiag_inode == 0 || is_listener != (remote.port == 0)) return std::nullopt;
  return reply.body.idiag_uid;
}

}  // namespace stile::lanes
