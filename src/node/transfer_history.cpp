#include "node/transfer_history.hpp"

#include <algorithm>

namespace stile::node {
namespace {

using std::chrono::microseconds;
using std::chrono::minutes;

std::int64_t minute_of(Instant at) {
  return at.time_since_epoch() / minutes(1);
}

}  // namespace

TransferStats TransferFigures::with_label(std::string_view label) const {
  return {.label = std::string(label),
          .peer = peer,
          .is_push = is_push,
          .size_bytes = size_bytes,
          .outcome = outcome,
          .started_at = std::chrono::system_clock::now() - (Instant::clock::now() - started_at),
          .queued = queued,
          .held = held,
          .moving = moving,
          .retrying = retrying,
          .lane_bytes = {sent.lane_bytes.begin(), sent.lane_bytes.begin() + sent.lanes},
          .resent_bytes = sent.resent_bytes};
}

void TransferHistory::reserve() {
  if (is_reserved_) return;
  const std::lock_guard lock(mutex_);
  minutes_.resize(kMinutes);
  is_reserved_ = true;
}

void TransferHistory::add(const TransferFigures& ended, std::string_view label) noexcept {
  const Duration took = ended.total();
  const std::uint64_t took_us = std::chrono::ceil<microseconds>(took).count();
  const auto& bounds = WaitHistogram::kBoundsUs;
  ++counts_[std::lower_bound(bounds.begin(), bounds.end(), took_us) - bounds.begin()];
  total_us_ += took_us;

  const Instant now = ended.started_at + took;
  if (now < full_until_.load() && took <= least_kept_.load()) return;
  const std::lock_guard lock(mutex_);
  const std::int64_t number = minute_of(now);
  Minute& minute = minutes_[number % kMinutes];
  if (minute.number < number) {
    minute.number = number;
    minute.count = 0;
  }
  const auto quickest = [&]() -> Entry& {
    return *std::ranges::min_element(minute.entries, {},
                                     [](const Entry& each) { return each.figures.total(); });
  };
  const bool has_room = minute.count < kKept;
  Entry& place = has_room ? minute.entries[minute.count++] : quickest();
  if (has_room || took > place.figures.total()) {
    place.figures = ended;
    place.label_bytes = label.copy(place.label.data(), place.label.size());
  }
  if (minute.count < kKept) return;
  least_kept_ = quickest().figures.total();
  full_until_ = Instant(minutes(number + 1));
}

WaitHistogram TransferHistory::times() const {
  WaitHistogram histogram{.total = microseconds(total_us_.load())};
  std::ranges::copy(counts_, histogram.counts.begin());
  return histogram;
}

std::vector<TransferStats> TransferHistory::slowest(Instant now) const {
  std::vector<TransferStats> all;
  const std::lock_guard lock(mutex_);
  for (const Minute& minute : minutes_) {
    if (minute_of(now) - minute.number >= std::int64_t{kMinutes}) continue;
    for (const Entry& entry : std::span(minute.entries).first(minute.count))
      all.push_back(entry.figures.with_label({entry.label.data(), entry.label_bytes}));
  }
  keep_slowest(all);
  return all;
}

void TransferHistory::keep_slowest(std::vector<TransferStats>& transfers) {
  std::ranges::sort(transfers, std::greater(), &TransferStats::total);
  if (transfers.size() > kKept) transfers.resize(kKept);
}

}  // namespace stile::node
