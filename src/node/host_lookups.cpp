#include "node/host_lookups.hpp"

#include <fmt/format.h>
#include <resolv.h>

#include <system_error>
#include <thread>

#include "values/signals_blocked.hpp"
#include "values/text.hpp"
#include "values/uncancellable.hpp"

namespace stile::node {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr auto kLateAnswerIsKept = 30s;

/// For this thread alone. As it comes, the resolver tries its second server after five seconds.
/// It asks more often instead, so it gives up no sooner.
void try_each_server_in_time() {
  if (::res_init() != 0) return;
  _res.retry *= _res.retrans;
  _res.retrans = 1;
}

}  // namespace

Result<SocketAddress> HostLookups::resolve(std::string_view text, Clock::time_point until) {
  if (auto numeric = SocketAddress::parse(text)) return numeric;
  const values::Uncancellable uncancellable;
  std::unique_lock lock(mutex_);
  std::erase_if(untaken_, [](const auto& entry) {
    const std::shared_future<Answer>& lookup = entry.second;
    if (lookup.wait_for(0s) != std::future_status::ready) return false;
    return !lookup.get().socket || Clock::now() - lookup.get().at > kLateAnswerIsKept;
  });
  auto found = untaken_.find(text);
  if (found == untaken_.end()) {
    std::packaged_task<Answer()> task([name = std::string(text)] {
      try {
        try_each_server_in_time();
        return Answer{SocketAddress::resolve(name), Clock::now()};
      } catch (const std::bad_alloc&) {
        return Answer{tl::unexpected(Error(Errc::origin_failed)), Clock::now()};
      }
    });
    std::shared_future<Answer> lookup = task.get_future().share();
    try {
      const values::SignalsBlocked blocked;
      std::thread(std::move(task)).detach();
    } catch (const std::system_error& error) {
      return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
    }
    found = untaken_.emplace(text, std::move(lookup)).first;
  }
  const std::shared_future<Answer> lookup = found->second;
  lock.unlock();

  if (lookup.wait_until(until) != std::future_status::ready) {
    return fail(Errc::peer_failed, fmt::format("peer {}: no answer from the name server in time",
                                               values::quote(text)));
  }
  lock.lock();
  // Another caller may have taken it, and begun a new one.
  found = untaken_.find(text);
  if (found != untaken_.end() && found->second.wait_for(0s) == std::future_status::ready) {
    untaken_.erase(found);
  }
  return lookup.get().socket;
}

}  // namespace stile::node
