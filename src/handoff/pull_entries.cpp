#include "handoff/pull_entries.hpp"

#include <algorithm>
#include <memory>

#include "node/tickets/ledger.hpp"

namespace stile::handoff {
namespace {

using node::Ledger;

bool admit(Ledger& ledger, Ledger::Copy& copy, const Get& get) {
  const auto begin = reinterpret_cast<std::uintptr_t>(get.into.data());
  return ledger.admit(copy, {begin, begin + get.into.size()});
}

bool admit(Ledger& ledger, Ledger::Copy& copy, const StridedCopy& get) {
  const std::uint64_t slice_bytes =
      get.local_stride ? get.local_stride.slice_bytes : get.size_bytes;
  auto begin = reinterpret_cast<std::uintptr_t>(get.local);
  for (std::uint64_t done = 0; done < get.size_bytes; done += slice_bytes) {
    if (!ledger.admit(copy, {begin, begin + slice_bytes})) return false;
    begin += get.local_stride.step_bytes;
  }
  return true;
}

template <typename Operation>
bool enter_all(Ledger& ledger, std::span<const Operation> gets, Instant now) {
  Ledger::Copy copy;
  if (!ledger.begin_own(copy, now)) return true;
  const auto end = [&ledger](Ledger::Copy* begun) { ledger.end(*begun); };
  const std::unique_ptr<Ledger::Copy, decltype(end)> ending(&copy, end);
  return std::ranges::all_of(gets, [&](const Operation& get) { return admit(ledger, copy, get); });
}

}  // namespace

bool enter(Ledger& ledger, std::span<const Get> gets, Instant now) {
  return enter_all(ledger, gets, now);
}

bool enter(Ledger& ledger, std::span<const StridedCopy> gets, Instant now) {
  return enter_all(ledger, gets, now);
}

}  // namespace stile::handoff
