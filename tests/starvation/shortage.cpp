// Operator new is replaced and not wrapped, so that the shared libraries' strings fail too.
#include "starvation/shortage.hpp"

#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <new>

namespace stile::test {
namespace {

// All relaxed: they must not order the threads, which would hide races from the sanitizer.
constexpr auto kRelaxed = std::memory_order_relaxed;
std::array<std::atomic<int>, 16> victims{};
std::atomic<std::int64_t> successes_left{0};
std::atomic<std::int64_t> failures_left{0};
std::atomic<std::int64_t> failed{0};
thread_local bool is_exposed = false;

bool must_fail() {
  if (failures_left.load(kRelaxed) <= 0) return false;
  const int self = prctl(PR_GET_TIMERSLACK);
  const auto is_self = [self](const auto& victim) { return victim.load(kRelaxed) == self; };
  if (!is_exposed && std::ranges::none_of(victims, is_self)) return false;
  if (successes_left.fetch_sub(1, kRelaxed) > 0) return false;
  if (failures_left.fetch_sub(1, kRelaxed) <= 0) return false;
  failed.fetch_add(1, kRelaxed);
  return true;
}

void* allocate(std::size_t bytes, std::align_val_t alignment) noexcept {
  void* memory = nullptr;
  if (must_fail() || posix_memalign(&memory, std::size_t(alignment), bytes) != 0) return nullptr;
  return memory;
}

void* or_throw(void* memory) {
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

constexpr std::align_val_t kUsual{__STDCPP_DEFAULT_NEW_ALIGNMENT__};

}  // namespace

Family::Family(Threads& threads) : own_slack_ns_(prctl(PR_GET_TIMERSLACK)) {
  static int families = 0;
  const int slack_ns = own_slack_ns_ + ++families;
  if (prctl(PR_SET_TIMERSLACK, slack_ns) != 0 || prctl(PR_GET_TIMERSLACK) != slack_ns) std::abort();
  threads.insert(slack_ns);
}

Family::~Family() {
  prctl(PR_SET_TIMERSLACK, own_slack_ns_);
}

Shortage::Shortage(const Threads& threads, std::int64_t successes, std::int64_t failures) {
  for (auto& victim : victims) victim.store(0, kRelaxed);
  std::size_t count = 0;
  for (const int family : threads) victims.at(count++).store(family, kRelaxed);
  failed.store(0, kRelaxed);
  successes_left.store(successes, kRelaxed);
  failures_left.store(failures, kRelaxed);
}

void Shortage::end() {
  failures_left.store(0, kRelaxed);
}

std::int64_t Shortage::failures() {
  return failed.load(kRelaxed);
}

Shortage::Exposure::Exposure() {
  is_exposed = true;
}

Shortage::Exposure::~Exposure() {
  is_exposed = false;
}

}  // namespace stile::test

using stile::test::allocate;
using stile::test::kUsual;
using stile::test::or_throw;
using Size = std::size_t;
using Align = std::align_val_t;

#ifdef STILE_REPLACE_CALLOC
// The C library calls it when a thread first uses a thread_local that has a destructor, and
// ends the process if it fails.
extern "C" void* __libc_calloc(Size count, Size bytes);
extern "C" void* calloc(Size count, Size bytes) noexcept {
  if (!stile::test::must_fail()) return __libc_calloc(count, bytes);
  errno = ENOMEM;
  return nullptr;
}
#endif

// clang-format off
void* operator new(Size bytes) { return or_throw(allocate(bytes, kUsual)); }
void* operator new[](Size bytes) { return or_throw(allocate(bytes, kUsual)); }
void* operator new(Size bytes, Align alignment) { return or_throw(allocate(bytes, alignment)); }
void* operator new(Size bytes, const std::nothrow_t& /*tag*/) noexcept { return allocate(bytes, kUsual); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete[](void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, Size /*bytes*/) noexcept { std::free(memory); }
void operator delete[](void* memory, Size /*bytes*/) noexcept { std::free(memory); }
void operator delete(void* memory, Align /*alignment*/) noexcept { std::free(memory); }
void operator delete(void* memory, Size /*bytes*/, Align /*alignment*/) noexcept { std::free(memory); }
// clang-format on
