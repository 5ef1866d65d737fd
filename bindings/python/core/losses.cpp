#include "losses.hpp"

#include <algorithm>
#include <iterator>

namespace stile::python {
namespace {

void tell(Flush& flush, std::uint64_t number, const Error& error) {
  if (number >= (flush.error ? flush.failed : flush.count)) return;
  flush.error = error;
  flush.failed = number;
}

}  // namespace

void Losses::add(std::uint64_t number, const Error& error) {
  unlogged_.emplace(number, Entry{error});
  for (const auto& each : flushes_) {
    if (const auto flush = each.lock()) tell(*flush, number, error);
  }
}

void Losses::orphan(std::uint64_t number) noexcept {
  if (const auto found = unlogged_.find(number); found != unlogged_.end()) {
    found->second.is_orphan = true;
    ++unlogged_orphans_;
  } else if (logged_.contains(number)) {
    logged_orphans_.insert(logged_.extract(number));
    thin_logged_orphans();
  }
}

std::shared_ptr<Flush> Losses::begin_flush(std::uint64_t count) {
  std::erase_if(flushes_, [](const auto& flush) { return flush.expired(); });
  auto flush = std::make_shared<Flush>();
  flush->count = count;
  for (const Entries* entries : {&unlogged_, &logged_, &logged_orphans_}) {
    if (!entries->empty()) tell(*flush, entries->begin()->first, entries->begin()->second.error);
  }
  flushes_.push_back(flush);
  return flush;
}

void Losses::mark_logged() {
  while (!unlogged_.empty()) {
    Entries& next = unlogged_.begin()->second.is_orphan ? logged_orphans_ : logged_;
    next.insert(unlogged_.extract(unlogged_.begin()));
  }
  unlogged_orphans_ = 0;
  thin_logged_orphans();
}

void Losses::erase(std::uint64_t from, std::uint64_t to) {
  for (auto it = unlogged_.lower_bound(from); it != unlogged_.end() && it->first < to; ++it) {
    if (it->second.is_orphan) --unlogged_orphans_;
  }
  for (Entries* entries : {&unlogged_, &logged_, &logged_orphans_}) {
    entries->erase(entries->lower_bound(from), entries->lower_bound(to));
  }
}

// One can become the oldest only if a flush that has begun ends just before it.
void Losses::thin_logged_orphans() noexcept {
  if (logged_orphans_.empty()) return;
  for (auto it = std::next(logged_orphans_.begin()); it != logged_orphans_.end();) {
    const bool is_needed = std::ranges::any_of(flushes_, [&](const auto& each) {
      const auto flush = each.lock();
      return flush && std::prev(it)->first < flush->count && flush->count <= it->first;
    });
    it = is_needed ? std::next(it) : logged_orphans_.erase(it);
  }
}

}  // namespace stile::python
