#include "registry/rebuttal.hpp"

#include <system_error>
#include <tuple>

#include "os/thread.hpp"

namespace stile::registry {

using namespace std::chrono_literals;

// Only a look tells whether the write took effect, since one that has timed out may have. If etcd
// takes no write, nor can the claimant make its own.
void Rebuttal::pursue(const std::shared_ptr<Etcd>& etcd, const Holding& holding,
                      const Deadline& deadline) {
  if (judged_ != Revision::never && holding.record.revision > judged_) is_due_ = false;
  if (!is_due_) return;
  judged_ = holding.record.revision;
  if (ended_.valid() && ended_.wait_for(0s) != std::future_status::ready) return;

  const Change change{.unchanged = {holding.entry, holding.record}, .puts = {holding.record}};
  std::packaged_task<void(std::stop_token)> write([etcd, change, deadline](std::stop_token stop) {
    Deadline own = deadline;
    own.stop = std::move(stop);
    std::ignore = etcd->apply(change, own);
  });
  std::future<void> ended = write.get_future();
  try {
    writer_ = os::start_thread<std::jthread>(std::move(write));
    ended_ = std::move(ended);
  } catch (const std::system_error&) {
    std::ignore = etcd->apply(change, deadline);
  }
}

void Rebuttal::wait(std::chrono::nanoseconds timeout, const std::stop_token& stop) {
  const std::stop_callback pass_on(stop, [this] { writer_.request_stop(); });
  if (ended_.valid()) ended_.wait_for(timeout);
}

}  // namespace stile::registry
