// Host names, looked up with a limit on the wait.
//
// The system's resolver cannot be interrupted, so each lookup has a thread, which may outlive the
// call and the node. An answer that comes too late is kept for the next call, or a name server that
// is always slow would fail every one.
#pragma once

#include <chrono>
#include <future>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"

namespace stile::node {

/// Any thread may use it.
class HostLookups {
 public:
  /// As SocketAddress::resolve of each, but `peer_failed` if a name has no answer in two seconds.
  [[nodiscard]] Result<std::vector<SocketAddress>> resolve(std::span<const std::string_view> texts);

 private:
  struct Answer {
    Result<SocketAddress> socket;
    std::chrono::steady_clock::time_point at;
  };

  using Lookup = std::shared_future<Answer>;

  /// Joins the one for that host, if there is one.
  [[nodiscard]] Result<Lookup> begin(std::string_view host, std::string_view text);
  void take(std::string_view host);

  std::mutex mutex_;
  std::map<std::string, Lookup, std::less<>> untaken_;  // By host.
};

}  // namespace stile::node
