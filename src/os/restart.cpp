#include "os/restart.hpp"

#ifdef STILE_HAS_SEQUENCES

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ctime>

#include "os/thread.hpp"

// Weak, since a build for a glibc before 2.35 may run with a later one.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" [[gnu::weak]] const std::ptrdiff_t __rseq_offset;
extern "C" [[gnu::weak]] const unsigned __rseq_size;
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace stile::os {
namespace {

/// The kernel's `struct rseq`.
struct alignas(32) Area {
  std::uint32_t cpu_at_start = 0;
  std::int32_t cpu = -1;  ///< Negative unless it is registered.
  Slot slot = nullptr;
  std::uint32_t flags = 0;
};

constexpr int kUnregister = 1;

struct Thread {
  Area own;
  Area* area = nullptr;  ///< Null until the thread's first write.
  Restarter restarter = Restarter::none;
  timer_t timer{};
  std::atomic<Duration> rings_at{Duration::max()};
};

// A handler finds it by the key, since a thread_local's first use may allocate.
constinit thread_local Thread current;
pthread_key_t thread_key;
std::atomic<bool> has_key{false};
int timer_signal = 0;

Thread* thread_with_a_timer() {
  auto* const thread = has_key ? static_cast<Thread*>(::pthread_getspecific(thread_key)) : nullptr;
  return thread != nullptr && thread->restarter == Restarter::timer ? thread : nullptr;
}

void forget_timer(Thread& thread) {
  thread.restarter = Restarter::none;
  thread.area = nullptr;
  thread.rings_at = Duration::max();
}

void handle_thread_exit(void* value) {
  Thread& thread = *static_cast<Thread*>(value);
  if (thread.restarter == Restarter::timer) ::timer_delete(thread.timer);
  if (thread.restarter == Restarter::kernel)
    ::syscall(SYS_rseq, &thread.own, sizeof(Area), kUnregister, kAbortSignature);
  forget_timer(thread);
}

void make_key() {
  has_key = ::pthread_key_create(&thread_key, handle_thread_exit) == 0;
}

void handle_timer(int /*signal*/, siginfo_t* /*info*/, void* context) {
  if (Thread* const thread = thread_with_a_timer()) thread->rings_at = Duration::max();
  abort_sequence(context);
}

// Programs count up from SIGRTMIN, while Valgrind, QEMU and Java have the last three.
void take_a_signal() {
  struct sigaction ours {};
  ours.sa_sigaction = handle_timer;
  ours.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  ::sigfillset(&ours.sa_mask);
  for (int signal = SIGRTMAX - 3; signal >= SIGRTMIN && timer_signal == 0; --signal) {
    struct sigaction now {};
    const bool is_free = ::sigaction(signal, nullptr, &now) == 0 && now.sa_handler == SIG_DFL;
    if (is_free && ::sigaction(signal, &ours, nullptr) == 0) timer_signal = signal;
  }
  ::pthread_atfork(nullptr, nullptr, [] {  // A child inherits no timer.
    if (Thread* const thread = thread_with_a_timer()) forget_timer(*thread);
  });
}

bool make_timer(timer_t& timer) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  ::pthread_once(&once, take_a_signal);
  if (timer_signal == 0) return false;
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = timer_signal;
  event._sigev_un._tid = ::gettid();
  if (::timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) return false;
  sigset_t signals{};
  ::sigaddset(&signals, timer_signal);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return true;
}

Area* registered_by_libc() {
  if (&__rseq_size == nullptr || __rseq_size == 0) return nullptr;
  auto* const area =
      reinterpret_cast<Area*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  return area->cpu >= 0 ? area : nullptr;
}

void prepare(Thread& thread) {
  thread.area = registered_by_libc();
  if (thread.area != nullptr) {
    thread.restarter = Restarter::kernel;
    return;
  }
  thread.area = &thread.own;
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  ::pthread_once(&once, make_key);
  if (!has_key || ::pthread_setspecific(thread_key, &thread) != 0) return;
  if (::syscall(SYS_rseq, &thread.own, sizeof(Area), 0, kAbortSignature) == 0) {
    thread.restarter = Restarter::kernel;
  } else if (make_timer(thread.timer)) {
    thread.restarter = Restarter::timer;
  }
}

Thread& prepared_thread() {
  Thread& thread = current;
  if (thread.area == nullptr) prepare(thread);
  return thread;
}

// To ring early only restarts a sequence. So a busy thread sets its timer once in a lease's term.
void ring_by(Thread& thread, Duration deadline) {
  if (thread.rings_at.load() <= deadline) return;
  thread.rings_at = deadline;
  const auto ns = std::max<Duration::rep>(deadline.count(), 1);  // Zero would stop it.
  const itimerspec when{.it_interval = {}, .it_value = {ns / std::nano::den, ns % std::nano::den}};
  ::timer_settime(thread.timer, TIMER_ABSTIME, &when, nullptr);
}

}  // namespace

void abort_sequence(void* context) noexcept {
  Thread* const thread = thread_with_a_timer();
  const Section* const section = thread != nullptr ? thread->own.slot : nullptr;
  if (section == nullptr) return;
  thread->own.slot = nullptr;
  if (context != nullptr && instruction_pointer(context) - section->start < section->length)
    set_instruction_pointer(context, section->abort);
}

Restarter this_threads_restarter() noexcept {
  return prepared_thread().restarter;
}

// On a thread of our own, since the answer may be a timer.
bool can_abort_sequences() {
  bool can = registered_by_libc() != nullptr;
  if (!can) start_thread([&can] { can = this_threads_restarter() != Restarter::none; }).join();
  return can;
}

Armed::Armed(const Section& section, Duration deadline) noexcept {
  Thread& thread = prepared_thread();
  slot_ = &thread.area->slot;
  *slot_ = &section;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A ring after this empties the slot.
  if (thread.restarter == Restarter::timer) ring_by(thread, deadline);
}

}  // namespace stile::os

#else

void stile::os::abort_sequence(void* /*context*/) noexcept {}

bool stile::os::can_abort_sequences() {
  return true;  // A sanitizer's build has none.
}

#endif
