#include "os/page_faults.hpp"

#include <pthread.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstdint>

#include "os/restart.hpp"

namespace stile::os {
namespace {

struct Attempt {
  Bytes memory;
  sigjmp_buf way_out;
  volatile std::sig_atomic_t held_signal = 0;
};

/// What the process did with a signal before we came.
struct Predecessor {
  struct sigaction action {};
  std::atomic<bool> is_current{false};  // If not, it has the default.
};

// Not a thread_local, whose first use on a thread may allocate, which a handler must not.
pthread_key_t attempt_key;
std::atomic<bool> has_key{false};
std::array<Predecessor, 2> predecessors;

Predecessor& predecessor_for(int signal) {
  return predecessors[signal == SIGBUS ? 1 : 0];
}

bool is_a_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

// Whoever protects a page and has a handler, as a collector does, means to hear of the access.
bool is_ours(const Attempt& attempt, int signal, const siginfo_t& info) {
  const auto offset = reinterpret_cast<std::uintptr_t>(info.si_addr) -
                      reinterpret_cast<std::uintptr_t>(attempt.memory.data());
  if (info.si_code <= 0 || offset >= attempt.memory.size()) return false;
  const Predecessor& before = predecessor_for(signal);
  return signal == SIGBUS || info.si_code == SEGV_MAPERR || !before.is_current ||
         !is_a_handler(before.action);
}

void pass_on(int signal, siginfo_t* info, void* context) {
  Predecessor& before = predecessor_for(signal);
  const struct sigaction& action = before.action;
  const bool was_sent = info->si_code <= 0;
  if (before.is_current && is_a_handler(action)) {
    if ((action.sa_flags & SA_RESETHAND) != 0) before.is_current = false;
    if ((action.sa_flags & SA_SIGINFO) != 0) return action.sa_sigaction(signal, info, context);
    return action.sa_handler(signal);
  }
  if (was_sent && before.is_current && action.sa_handler == SIG_IGN) return;
  // A fault comes again by itself, with its own address for the core dump.
  const struct sigaction by_default {};
  ::sigaction(signal, &by_default, nullptr);
  if (was_sent) ::pthread_kill(::pthread_self(), signal);
}

// A later handler may pass a fault on by raise(), as Python's faulthandler does, which loses its
// address. So an attempt holds back one such signal, until it has seen whether the fault recurs.
bool may_hold(const Attempt& attempt, const siginfo_t& info) {
  return attempt.held_signal == 0 && info.si_code == SI_TKILL && info.si_pid == ::getpid();
}

void handle(int signal, siginfo_t* info, void* context) {
  abort_sequence(context);  // The thread may be stopped in the handler that we pass it on to.
  auto* const attempt = static_cast<Attempt*>(::pthread_getspecific(attempt_key));
  if (attempt != nullptr && may_hold(*attempt, *info)) {
    attempt->held_signal = signal;
    return;
  }
  if (attempt == nullptr || !is_ours(*attempt, signal, *info))
    return pass_on(signal, info, context);
  ::pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
  ::siglongjmp(attempt->way_out, 1);
}

void install(int signal, const struct sigaction& before) {
  struct sigaction ours = before;  // It runs in our handler, and so with our mask.
  ours.sa_sigaction = handle;
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK | (before.sa_flags & (SA_NODEFER | SA_RESTART));
  ::sigaction(signal, &ours, nullptr);
}

void install_first() {
  if (::pthread_key_create(&attempt_key, nullptr) != 0) return;
  has_key = true;
  for (const int signal : {SIGSEGV, SIGBUS}) {
    Predecessor& before = predecessor_for(signal);
    ::sigaction(signal, nullptr, &before.action);
    before.is_current = true;
    install(signal, before.action);
  }
}

/// Faults wherever a write would, and changes nothing.
void probe_for_writing(MutableBytes memory) {
  constexpr std::size_t kSmallestPage = 4096;
  const auto start = reinterpret_cast<std::uintptr_t>(memory.data());
  for (std::size_t at = 0; at < memory.size(); at += kSmallestPage - (start + at) % kSmallestPage) {
    const std::atomic_ref byte(memory[at]);
    std::byte value = byte.load();
    byte.compare_exchange_strong(value, value);
  }
}

}  // namespace

// A later handler is left in place. It may pass signals on to ours, and they would go round.
void catch_page_faults() noexcept {
  static pthread_once_t once = PTHREAD_ONCE_INIT;  // Unlike a static's guard, it survives a fork.
  ::pthread_once(&once, install_first);
  for (const int signal : {SIGSEGV, SIGBUS}) {
    struct sigaction now {};
    if (!has_key || ::sigaction(signal, nullptr, &now) != 0 || now.sa_handler != SIG_DFL) continue;
    predecessor_for(signal).is_current = false;
    install(signal, now);
  }
}

bool try_access(Bytes memory, void (*access)(const void*), const void* context,
                MutableBytes abortable) noexcept {
  if (!has_key) {
    access(context);
    return true;
  }
  Attempt attempt;  // NOLINT(cppcoreguidelines-pro-type-member-init): sigsetjmp() does that.
  attempt.memory = memory;
  if (sigsetjmp(attempt.way_out, 0) != 0) {
    ::pthread_setspecific(attempt_key, nullptr);
    return false;
  }
  ::pthread_setspecific(attempt_key, &attempt);
  access(context);
  if (attempt.held_signal != 0) probe_for_writing(abortable);
  ::pthread_setspecific(attempt_key, nullptr);
  if (attempt.held_signal != 0) ::pthread_kill(::pthread_self(), attempt.held_signal);
  return true;
}

}  // namespace stile::os
