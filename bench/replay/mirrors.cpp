#include "bench/replay/mirrors.hpp"

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

namespace stile::bench::replay {
namespace {

std::atomic<bool> any{false};
std::mutex mutex;

auto& by_start() {
  static auto& mirrors = *new std::map<const std::byte*, DeviceMirror, std::greater<>>;
  return mirrors;
}

}  // namespace

std::span<std::byte> add_mirror(std::span<std::byte> host) {
  const std::lock_guard lock(mutex);
  const DeviceMirror& mirror = by_start().try_emplace(host.data(), host).first->second;
  any = true;
  return mirror.of(host);
}

const DeviceMirror* mirror_of(const std::byte* host) {
  if (!any) return nullptr;
  const std::lock_guard lock(mutex);
  return &by_start().lower_bound(host)->second;
}

}  // namespace stile::bench::replay
