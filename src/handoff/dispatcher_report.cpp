// What a dispatcher tells of its running transfers: to their owners, an operator and a drain.
#include "handoff/dispatcher.hpp"
#include "node/node_core.hpp"

namespace stile {
namespace handoff {
namespace {

TransferStats stats_of(const Job& job) {
  return job.state.trace.stats(job.state.load(), job.fed_bytes);
}

}  // namespace

std::weak_ptr<const node::Leaving> Dispatcher::leaving_of(const Node& node) {
  const auto& context = node::NodeCore::of(node).context;
  return std::shared_ptr<const node::Leaving>(context, &context->leaving);
}

TransferStats Dispatcher::stats(const Job& job) {
  const std::lock_guard lock(mutex_);
  return stats_of(job);
}

bool Dispatcher::may_have_work_for(const Address& peer) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return true;
  for (const std::uint64_t key : {peer.incarnation, std::uint64_t{0}}) {
    const auto end = feeders_.upper_bound({key, true});
    for (auto at = feeders_.lower_bound({key, false}); at != end; ++at) {
      if (at->second.has_work_for(peer)) return true;
    }
  }
  return false;
}

void Dispatcher::list_running(std::vector<TransferStats>& into) {
  std::vector<const Job*> oldest;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, feeder] : feeders_) {
    const std::size_t most = oldest.size() + node::TransferHistory::kKept;
    for (const Job& job : feeder.transfers()) {
      if (oldest.size() == most) break;
      if (!job.is_barrier) oldest.push_back(&job);
    }
  }
  events_.for_each([&](const Job& job) { oldest.push_back(&job); });
  const auto count =
      static_cast<std::ptrdiff_t>(std::min(oldest.size(), node::TransferHistory::kKept));
  std::ranges::nth_element(oldest, oldest.begin() + count, {}, &Job::started_at);
  oldest.resize(count);
  for (const Job* job : oldest) into.push_back(stats_of(*job));
}

}  // namespace handoff

TransferStats Transfer::stats() const {
  if (job_.inherited()) return {.outcome = Errc::closed};
  const auto dispatcher = done() ? nullptr : job_->dispatcher.lock();
  return dispatcher ? dispatcher->stats(*job_) : handoff::stats_of(*job_);
}

std::vector<TransferStats> Transfers::slowest(const Node& node) {
  if (node::NodeCore::birth_of(node).inherited()) return {};
  const auto tally = node::Tally::of(node);
  // These come first, so that one which ends meanwhile is not there twice.
  std::vector<TransferStats> ended = tally->history.slowest(Instant::clock::now());
  std::vector<TransferStats> all;
  for (const auto& worker : tally->workers()) worker->list_running(all);
  node::TransferHistory::keep_slowest(all);
  std::ranges::move(ended, std::back_inserter(all));
  std::ranges::sort(all, std::greater(), &TransferStats::total);
  return all;
}

}  // namespace stile
