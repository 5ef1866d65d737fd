#include "mooncake/search.hpp"

#include <fmt/core.h>

#include "mooncake/names.hpp"
#include "mooncake/table.hpp"
#include "os/thread.hpp"

namespace stile::mooncake {

void Searches::start(const std::shared_ptr<Search>& search,
                     std::shared_ptr<Search> previous) noexcept {
  std::unique_lock lock(mutex_);
  if (is_closed_) {
    search->began_at_ = steady_now();
    search->result_ = fail(Errc::closed);
    return search->finished_.ring();
  }
  if (start_runner(search, std::move(previous))) return;
  ++callers_;
  lock.unlock();
  run(*search, nullptr);
  lock.lock();
  --callers_;
  caller_left_.notify_all();
}

void Searches::close() {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  caller_left_.wait(lock, [&] { return callers_ == 0; });
  std::list<Runner> last = std::exchange(runners_, {});
  lock.unlock();
  for (Runner& each : last) each.thread.join();
}

bool Searches::start_runner(const std::shared_ptr<Search>& search,
                            std::shared_ptr<Search> previous) noexcept {
  std::erase_if(runners_, [](Runner& each) {
    if (each.search->is_finished()) each.thread.join();
    return !each.thread.joinable();
  });
  try {
    std::list<Runner> one;
    one.push_back({search});
    one.back().thread = os::start_thread(
        [this, search, previous = std::move(previous)] { run(*search, previous.get()); });
    runners_.splice(runners_.end(), one);
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

void Searches::run(Search& search, Search* previous) noexcept {
  if (previous != nullptr) {
    const Instant now = steady_now();
    const Duration left = every_ - (now - std::min(previous->began_at(), now));
    if (left > Duration()) previous->finished_.wait(0, left);
  }
  search.began_at_ = steady_now();
  try {
    search.result_ = look(search);
  } catch (const std::bad_alloc&) {
    search.result_ = fail(Errc::origin_failed);
  }
  search.finished_.ring();
}

Result<Found> Searches::look(const Search& search) {
  const std::string& name = search.name_;
  if (stop_.stop_requested()) return fail(Errc::closed);
  const Result<Directory::Entry> entry = directory_.find(node_, name, stop_);
  if (stop_.stop_requested()) return fail(Errc::closed);
  if (search.word_) search.word_->note(search.made_at_, entry);
  if (!entry) return tl::unexpected(entry.error());
  const Result<Publications> published = node_.published(entry->address);
  if (!published) return tl::unexpected(published.error());
  if (!published->contains(kTableName) || !published->contains(kTimesName))
    return fail(Errc::not_found, fmt::format("peer {} is not a Mooncake engine", name));
  const auto table = RegionHandle::parse(published->find(kTableName)->second);
  if (!table) return tl::unexpected(table.error());
  const auto times = RegionHandle::parse(published->find(kTimesName)->second);
  if (!times) return tl::unexpected(times.error());
  const bool has_other_tag = entry->tag && *entry->tag != tag_of(table->owner);
  if (has_other_tag && !published->contains(kFixedPortName)) {
    return fail(Errc::peer_restarted,
                fmt::format("peer {} has gone, and another process has its port", name));
  }
  // The key of its standing would be asked of its successor, for good.
  if (entry->claimant != 0 && entry->claimant != table->owner) {
    return fail(Errc::peer_restarted,
                fmt::format("peer {} restarted while it was being looked up", name));
  }
  return Found{entry->address, *table, *times, entry->standing, has_other_tag};
}

}  // namespace stile::mooncake
