#include "keys.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace stile::fabric {

void Keys::use(std::uint64_t key, std::uint64_t now, std::uint64_t needed_from) {
  if (uses_.size() >= trim_at_) trim(std::min(needed_from, now));
  uses_[key].last = now;
}

void Keys::trim(std::uint64_t needed_from) {
  std::vector<std::uint64_t> times;
  times.reserve(uses_.size());
  for (const auto& [key, use] : uses_) times.push_back(use.last);
  const auto oldest = times.begin() + (kRemembered - 1);
  std::nth_element(times.begin(), oldest, times.end(), std::greater());
  const std::uint64_t from = std::min(needed_from, *oldest);
  std::erase_if(uses_, [&](const auto& each) { return each.second.last < from; });
  trim_at_ = 2 * uses_.size();
}

bool Keys::has_one_of(const Keys& other) const {
  const bool is_smaller = uses_.size() < other.uses_.size();
  const auto& more = is_smaller ? other.uses_ : uses_;
  return std::ranges::any_of(is_smaller ? uses_ : other.uses_,
                             [&](const auto& each) { return more.contains(each.first); });
}

bool Keys::has_worked(std::uint64_t key) const {
  const auto at = uses_.find(key);
  return at != uses_.end() && at->second.has_worked;
}

std::uint64_t Keys::untried_until() const noexcept {
  std::uint64_t until = 0;
  for (const auto& [key, use] : uses_) {
    if (!use.has_worked) until = std::max(until, use.last + 1);
  }
  return until;
}

void Keys::note_success(std::uint64_t key) noexcept {
  if (const auto at = uses_.find(key); at != uses_.end()) at->second.has_worked = true;
}

void Keys::forget_successes() noexcept {
  for (auto& [key, use] : uses_) use.has_worked = false;
}

void Keys::forget_those_that_never_worked(std::uint64_t needed_from) noexcept {
  std::erase_if(uses_, [&](const auto& each) {
    return !each.second.has_worked && each.second.last < needed_from;
  });
}

}  // namespace stile::fabric
