#include "values/core_claim.hpp"

#include <array>
#include <atomic>

namespace stile::values {
namespace {

std::array<std::atomic<bool>, CPU_SETSIZE> claimed;
thread_local CoreClaim* of_this_thread = nullptr;

}  // namespace

CoreClaim::CoreClaim() {
  of_this_thread = this;
}

CoreClaim::~CoreClaim() {
  release();
  of_this_thread = nullptr;
}

bool CoreClaim::take() {
  const int current = ::sched_getcpu();
  if (held_ || current < 0) return held_;
  allowed_ = Cores::allowed();
  for (unsigned step = 0; step < CPU_SETSIZE; ++step) {
    core_ = (current + step) % CPU_SETSIZE;
    if (!allowed_.contains(core_) || claimed[core_].exchange(true)) continue;
    Cores::only(core_).confine_this_thread();
    held_ = Cores::allowed() == Cores::only(core_);
    if (!held_) claimed[core_] = false;
    break;
  }
  return held_;
}

void CoreClaim::release() {
  if (!held_) return;
  if (Cores::allowed() == Cores::only(core_)) allowed_.confine_this_thread();
  claimed[core_] = held_ = false;
}

void CoreClaim::release_this_threads() {
  if (of_this_thread != nullptr) of_this_thread->release();
}

}  // namespace stile::values
