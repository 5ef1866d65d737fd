#include "bench/replay/twins.hpp"

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

namespace stile::bench::replay {
namespace {

std::atomic<bool> any{false};
std::mutex mutex;

auto& by_start() {
  static auto& twins = *new std::map<const std::byte*, DeviceTwin, std::greater<>>;
  return twins;
}

}  // namespace

std::span<std::byte> add_twin(std::span<std::byte> host) {
  const std::lock_guard lock(mutex);
  const DeviceTwin& twin = by_start().try_emplace(host.data(), host).first->second;
  any = true;
  return twin.of(host);
}

const DeviceTwin* twin_of(const std::byte* host) {
  if (!any) return nullptr;
  const std::lock_guard lock(mutex);
  return &by_start().lower_bound(host)->second;
}

}  // namespace stile::bench::replay
