#include "protocol/target_references.hpp"

#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"

namespace stile::protocol {

WaitingPuts::~WaitingPuts() {
  for (const auto& [barrier, run] : runs_) account_.refund(run.charged_bytes);
}

bool WaitingPuts::push(std::span<const wire::Arrival> puts, bool is_due) {
  constexpr std::size_t kNodeBytes = 48;
  std::size_t operand_bytes = 0;
  for (const wire::Arrival& put : puts)
    operand_bytes += put.offset_bytes().size() + put.source_bytes().size();
  const std::size_t cost_bytes = sizeof(Run) + kNodeBytes + puts.size_bytes() + operand_bytes;
  const bool charged = account_.charge(cost_bytes);
  if (!charged && (!is_due || has_free_run_)) return false;
  STILE_RARE_IF(!charged, "target: references wait free of charge");
  try {
    Run run{.puts = {puts.begin(), puts.end()},
            .operands = std::vector<std::byte>(operand_bytes),
            .charged_bytes = charged ? cost_bytes : 0};
    std::byte* room = run.operands.data();
    const auto keep = [&](Bytes bytes) {
      return std::exchange(room, std::copy(bytes.begin(), bytes.end(), room));
    };
    for (wire::Arrival& put : run.puts) {
      if (put.is_list()) put.offsets = keep(put.offset_bytes());
      put.data = keep(put.source_bytes());
    }
    runs_.emplace(puts.front().barrier, std::move(run));
  } catch (...) {
    account_.refund(charged ? cost_bytes : 0);
    throw;
  }
  for (const wire::Arrival& put : puts) payload_bytes_ += put.descriptor.length;
  has_free_run_ |= !charged;
  return true;
}

const wire::Arrival* WaitingPuts::next() const {
  if (runs_.empty()) return nullptr;
  const Run& run = runs_.begin()->second;
  return &run.puts[run.taken];
}

std::span<const wire::Arrival> WaitingPuts::next_run() const {
  if (runs_.empty()) return {};
  const Run& run = runs_.begin()->second;
  return std::span(run.puts).subspan(run.taken);
}

void WaitingPuts::pop() noexcept {
  Run& run = runs_.begin()->second;
  payload_bytes_ -= run.puts[run.taken].descriptor.length;
  if (++run.taken < run.puts.size()) return;
  has_free_run_ &= run.charged_bytes > 0;
  account_.refund(run.charged_bytes);
  runs_.erase(runs_.begin());
}

void Loans::add(Sequence get, RegionPin pin) {
  if (empty() || loans_.back().pin != pin)
    return loans_.push_back({{get, get + 1}, std::move(pin)});
  Range& gets = loans_.back().gets;
  gets = {std::min(gets.begin, get), std::max(gets.end, get + 1)};
}

void Loans::release_below(Sequence confirmed) noexcept {
  while (!empty() && loans_.front().gets.end <= confirmed) loans_.pop_front();
}

bool TargetReferences::contest(Sequence put) {
  if (pulls.contains(contested_)) return false;
  contested_ = put;
  return true;
}

Instant TargetReferences::due(Duration round_trip) const {
  const Duration timeout = pulls.contains(contested_) ? kContestedPullTimeout : kPullTimeout;
  return pulls.overdue_at(timeout + 2 * round_trip);
}

}  // namespace stile::protocol
