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
#include <string>
#include <string_view>

#include "stile/address.hpp"

namespace stile::node {

/// Any thread may use it.
class HostLookups {
 public:
  static constexpr std::chrono::seconds kLongestWait{2};

  /// As SocketAddress::resolve, but `peer_failed` if there is no answer by then.
  [[nodiscard]] Result<SocketAddress> resolve(std::string_view text,
                                              std::chrono::steady_clock::time_point until);

 private:
  struct Answer {
    Result<SocketAddress> socket;
    std::chrono::steady_clock::time_point at;
  };

  std::mutex mutex_;
  std::map<std::string, std::shared_future<Answer>, std::less<>> untaken_;
};

}  // namespace stile::node
