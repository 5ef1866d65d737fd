#include "node/host_lookups.hpp"

#include <fmt/format.h>
#include <resolv.h>

#include <system_error>
#include <thread>

#include "values/text.hpp"
#include "values/thread.hpp"
#include "values/uncancellable.hpp"

namespace stile::node {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kLongestWait = 2s;
constexpr auto kLateAnswerIsKept = 30s;

/// For this thread alone. As it comes, the resolver tries its second server after five seconds.
/// It asks more often instead, so it gives up no sooner.
void try_each_server_in_time() {
  // A thread may start with an earlier one's numbers, which would be taken for the configuration.
  _res.retry = _res.retrans = 0;
  if (::res_init() != 0) return;
  _res.retry *= _res.retrans;
  _res.retrans = 1;
}

}  // namespace

Result<std::vector<SocketAddress>> HostLookups::resolve(std::span<const std::string_view> texts) {
  const values::Uncancellable uncancellable;
  const auto until = Clock::now() + kLongestWait;
  std::vector<SocketAddress> sockets;
  std::vector<std::string_view> hosts;  // Empty for one that is in numbers.
  std::map<std::string_view, Lookup> lookups;
  for (const std::string_view text : texts) {
    if (const auto numeric = SocketAddress::parse(text)) {
      sockets.push_back(*numeric);
      hosts.emplace_back();
      continue;
    }
    const std::string_view host = text.substr(0, text.rfind(':'));
    const auto port = SocketAddress::parse(fmt::format("0.0.0.0{}", text.substr(host.size())));
    // It is malformed, and the resolver will not be asked.
    if (!port || host.empty()) return tl::unexpected(SocketAddress::parse(text).error());
    sockets.push_back(*port);
    hosts.push_back(host);
    if (lookups.contains(host)) continue;
    const Result<Lookup> lookup = begin(host, text);
    if (!lookup) return tl::unexpected(lookup.error());
    lookups.emplace(host, *lookup);
  }
  for (const auto& [host, lookup] : lookups) {
    if (lookup.wait_until(until) != std::future_status::ready) {
      return fail(Errc::peer_failed, fmt::format("peer {}: no answer from the name server in time",
                                                 values::quote(host)));
    }
  }
  for (const auto& [host, lookup] : lookups) take(host);
  for (std::size_t at = 0; at < sockets.size(); ++at) {
    if (hosts[at].empty()) continue;
    const Result<SocketAddress>& found = lookups.at(hosts[at]).get().socket;
    if (!found) return tl::unexpected(found.error());
    sockets[at].ip = found->ip;
  }
  return sockets;
}

Result<HostLookups::Lookup> HostLookups::begin(std::string_view host, std::string_view text) {
  const std::lock_guard lock(mutex_);
  std::erase_if(untaken_, [](const auto& entry) {
    const Lookup& lookup = entry.second;
    if (lookup.wait_for(0s) != std::future_status::ready) return false;
    return !lookup.get().socket || Clock::now() - lookup.get().at > kLateAnswerIsKept;
  });
  if (const auto found = untaken_.find(host); found != untaken_.end()) return found->second;
  std::packaged_task<Answer()> task([name = std::string(text)] {
    try {
      try_each_server_in_time();
      return Answer{SocketAddress::resolve(name), Clock::now()};
    } catch (const std::bad_alloc&) {
      return Answer{tl::unexpected(Error(Errc::origin_failed)), Clock::now()};
    }
  });
  Lookup lookup = task.get_future().share();
  try {
    values::start_thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
  return untaken_.emplace(host, std::move(lookup)).first->second;
}

// Another caller may have taken it, and begun a new one.
void HostLookups::take(std::string_view host) {
  const std::lock_guard lock(mutex_);
  const auto found = untaken_.find(host);
  if (found != untaken_.end() && found->second.wait_for(0s) == std::future_status::ready) {
    untaken_.erase(found);
  }
}

}  // namespace stile::node
