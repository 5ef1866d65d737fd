#include "node/movers/movers.hpp"

#include <algorithm>
#include <cstdlib>
#include <new>
#include <string_view>

#include "movers/cuda/ipc.hpp"
#include "movers/same_host.hpp"

namespace stile::node {

void Movers::start(const Config& config) {
  const char* const variable = ::secure_getenv("STILE_MOVERS");
  const std::string_view choice = variable != nullptr ? variable : "";
  if (!config.movers || choice == "0") return;
  const bool trusts_filters = choice == "1";
  // It keeps payload between the GPUs of one host off the host's memory and the lanes. It is off
  // because it has run only on a stand-in driver. Turn it on, in every process of the host, once
  // `./dev gpu` has passed there and found it faster (journal/cuda-ipc.md).
  const char* const ipc = ::secure_getenv("STILE_CUDA_IPC");
  if (ipc != nullptr && std::string_view(ipc) == "1") {
    add(std::make_unique<movers::cuda::Ipc>(trusts_filters));
  } else {
    add(std::make_unique<movers::SameHost>(trusts_filters));
  }
}

const movers::Kind* Movers::kind_for(unsigned lane, bool may_share_host) const {
  const auto found = std::ranges::find_if(
      kinds_, [&](const auto& each) { return each->reaches(lane, may_share_host); });
  return found != kinds_.end() ? found->get() : nullptr;
}

Result<Exposure> Movers::expose(MutableBytes memory, bool readable) const {
  Exposed exposed;
  for (const auto& kind : kinds_) {
    auto part = kind->expose(memory, readable);
    if (!part) return tl::unexpected(part.error());
    if (*part) exposed.parts.push_back(std::move(*part));
  }
  if (exposed.parts.empty()) return Exposure();
  return Exposure(std::make_shared<Exposed>(std::move(exposed)));
}

bool Movers::may_reach(const Place& on_device) const {
  return std::ranges::any_of(
      kinds_, [&](const auto& each) { return each->reaches_devices() && each->suits(on_device); });
}

Instant Movers::may_join_at(const Route& route) const {
  const std::lock_guard lock(mutex_);
  const auto found = backoffs_.find(route);
  return found != backoffs_.end() ? found->second.retry_at() : Instant();
}

void Movers::handle_lost(const Route& route, Instant joined_at, Instant now) noexcept try {
  constexpr std::chrono::minutes kRemembered{1};
  const std::lock_guard lock(mutex_);
  std::erase_if(backoffs_,
                [&](const auto& each) { return each.second.retry_at() + kRemembered < now; });
  backoffs_[route].handle_lost(joined_at, now);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it only joins again sooner.
}

void Movers::describe(Counters& counters) const {
  counters.referenced_bytes = referenced_bytes_;
  counters.pulled_bytes = pulled_bytes_;
}

}  // namespace stile::node
