#include "os/core_claim.hpp"

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <utility>

namespace stile::os {
namespace {

using Marks = std::array<std::atomic<bool>, CPU_SETSIZE>;
Marks claimed_cores;
Marks claimed_groups;  // By their first cores. Apart, since a group leaves most of its cores idle.
thread_local CoreClaim* of_this_thread = nullptr;

}  // namespace

CoreClaim::CoreClaim() {
  of_this_thread = this;
}

CoreClaim::~CoreClaim() {
  release();
  of_this_thread = nullptr;
}

bool CoreClaim::take(std::size_t width) {
  const int current = ::sched_getcpu();
  if (is_held() || current < 0) return is_held();
  allowed_ = Cores::allowed();
  std::array<std::uint16_t, CPU_SETSIZE> cores{};
  std::size_t count = 0;
  std::size_t nearest = 0;
  for (std::uint16_t core = 0; core < CPU_SETSIZE; ++core) {
    if (core == current) nearest = count / width;
    if (allowed_.contains(core)) cores[count++] = core;
  }
  const std::size_t groups = count / width;
  for (std::size_t step = 0; step < groups; ++step) {
    const auto group = std::span(cores).subspan((nearest + step) % groups * width, width);
    std::atomic<bool>& mark = (width == 1 ? claimed_cores : claimed_groups)[group.front()];
    if (mark.exchange(true)) continue;
    mark_ = &mark;
    for (const unsigned core : group) held_.add(core);
    held_.confine_this_thread();
    if (Cores::allowed() != held_) release();
    break;
  }
  return is_held();
}

void CoreClaim::release() {
  if (!is_held()) return;
  if (Cores::allowed() == held_) allowed_.confine_this_thread();
  held_ = {};
  *std::exchange(mark_, nullptr) = false;
}

void CoreClaim::release_this_threads() {
  if (of_this_thread != nullptr) of_this_thread->release();
}

}  // namespace stile::os
