#include "os/core_claim.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

namespace stile::os {
namespace {

using Marks = std::array<std::atomic<bool>, CPU_SETSIZE>;
Marks claimed_cores;
Marks claimed_groups;  // By their first cores. Apart, since a group leaves most of its cores idle.
thread_local CoreClaim* of_this_thread = nullptr;

// An advisory lock on the core's folder. Any user can take one, it ends with its process, and it
// leaves nothing behind. Nothing if another has it; an empty file where there are no such locks.
std::optional<File> lock_core(unsigned core, std::string_view root) {
  std::array<char, 256> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "{}/sys/devices/system/cpu/cpu{}", root, core);
  File folder(::open(path.data(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder && ::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return std::nullopt;
  return folder;
}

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
    for (const unsigned core : group) held_.add(core);
    hold(mark);
    break;
  }
  return is_held();
}

bool CoreClaim::take_exclusive(const Cores& among, std::string_view root) {
  const int current = ::sched_getcpu();
  const Cores now_allowed = Cores::allowed();
  const Cores open = among & (is_held() && now_allowed == held_ ? allowed_ : now_allowed);
  const unsigned end = open.end();
  for (unsigned step = 1; step <= end && current >= 0; ++step) {
    const unsigned core = (current + step) % end;
    if (std::cmp_equal(core, current) || !open.contains(core) || claimed_cores[core].exchange(true))
      continue;
    std::optional<File> lock = lock_core(core, root);
    if (!lock) {
      claimed_cores[core] = false;
      continue;
    }
    release();
    allowed_ = Cores::allowed();
    lock_ = std::move(*lock);
    is_exclusive_ = true;
    held_.add(core);
    hold(claimed_cores[core]);
    return is_held();
  }
  return false;
}

void CoreClaim::hold(std::atomic<bool>& mark) {
  mark_ = &mark;
  held_.confine_this_thread();
  if (Cores::allowed() != held_) release();
}

void CoreClaim::release() {
  if (!is_held()) return;
  if (Cores::allowed() == held_) allowed_.confine_this_thread();
  held_ = {};
  is_exclusive_ = false;
  // To close it is not enough, since a forked child may have it too.
  if (const File lock = std::exchange(lock_, File())) ::flock(lock.get(), LOCK_UN);
  *std::exchange(mark_, nullptr) = false;
}

void CoreClaim::release_this_threads() {
  if (of_this_thread != nullptr) of_this_thread->release();
}

}  // namespace stile::os
