#include "os/page_faults.hpp"

#include <pthread.h>
#include <sched.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstdint>
#include <ctime>
#include <utility>

#include "os/restart.hpp"

namespace stile::os {
namespace {

struct Attempt {
  Bytes memory;
  sigjmp_buf way_out;
};

/// What the process did with a signal before we came in front.
struct Predecessor {
  struct sigaction action {};
  std::atomic<bool> is_current{false};  // If not, it has the default.
};

// A later handler may pass signals on to the one that it found, which was ours. So we come in front
// of each with another function, which has its own predecessor, and no signal goes round.
constexpr std::size_t kMostPredecessors = 32;

struct Chain {
  std::array<Predecessor, kMostPredecessors> predecessors;
  std::size_t size = 0;
};

// Not a thread_local, whose first use on a thread may allocate, which a handler must not.
pthread_key_t attempt_key;
std::atomic<bool> has_key{false};
std::array<Chain, 2> chains;
std::atomic<pid_t> changing_in{0};  // A lock on `chains`, which a fork does not leave taken.
std::atomic<std::int64_t> checked_at_ns{0};

Chain& chain_for(int signal) {
  return chains[signal == SIGBUS ? 1 : 0];
}

bool is_a_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

// On a protected page too. Most handlers only report a crash, which a peer must not bring about.
bool is_ours(const Attempt& attempt, const siginfo_t& info) {
  const auto offset = reinterpret_cast<std::uintptr_t>(info.si_addr) -
                      reinterpret_cast<std::uintptr_t>(attempt.memory.data());
  return info.si_code > 0 && offset < attempt.memory.size();
}

void pass_on(Predecessor& before, int signal, siginfo_t* info, void* context) {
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

void handle(Predecessor& before, int signal, siginfo_t* info, void* context) {
  abort_sequence(context);  // The thread may be stopped in the handler that we pass it on to.
  auto* const attempt = static_cast<Attempt*>(::pthread_getspecific(attempt_key));
  if (attempt == nullptr || !is_ours(*attempt, *info))
    return pass_on(before, signal, info, context);
  ::pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
  ::siglongjmp(attempt->way_out, 1);
}

template <std::size_t kPlace>
void handle_before(int signal, siginfo_t* info, void* context) {
  handle(chain_for(signal).predecessors[kPlace], signal, info, context);
}

constexpr auto kHandlers = []<std::size_t... kPlaces>(std::index_sequence<kPlaces...>) {
  return std::array{&handle_before<kPlaces>...};
}
(std::make_index_sequence<kMostPredecessors>());

/// The signal's action, if that is not ours.
bool find_displacer(int signal, struct sigaction& action) {
  return ::sigaction(signal, nullptr, &action) == 0 &&
         std::ranges::find(kHandlers, action.sa_sigaction) == kHandlers.end();
}

// A predecessor never changes, since the program may put back any handler that it has found.
void come_in_front(int signal) {
  struct sigaction action {};
  if (!find_displacer(signal, action)) return;
  Chain& chain = chain_for(signal);
  const auto known = std::span(chain.predecessors).first(chain.size);
  const auto same = std::ranges::find_if(known, [&](const Predecessor& each) {
    return each.action.sa_handler == action.sa_handler && each.action.sa_flags == action.sa_flags;
  });
  const auto place = static_cast<std::size_t>(same - known.begin());
  if (place == kMostPredecessors) return;
  if (place == chain.size) chain.predecessors[chain.size++].action = action;
  chain.predecessors[place].is_current = true;

  struct sigaction ours = action;  // It runs in our handler, and so with our mask.
  ours.sa_sigaction = kHandlers[place];
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK | (action.sa_flags & (SA_NODEFER | SA_RESTART));
  struct sigaction replaced {};
  ::sigaction(signal, &ours, &replaced);
  // The program has changed it meanwhile, and the next check will see that.
  if (replaced.sa_handler != action.sa_handler) ::sigaction(signal, &replaced, nullptr);
}

void stay_in_front() {
  for (const int signal : {SIGSEGV, SIGBUS}) {
    if (struct sigaction action{}; !find_displacer(signal, action)) continue;
    while (changing_in.exchange(::getpid()) == ::getpid()) ::sched_yield();
    come_in_front(signal);
    changing_in = 0;
  }
}

// Nothing tells a library that its handler was displaced, and to ask takes system calls.
void stay_in_front_once_a_tick() {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  const std::int64_t now_ns = now.tv_sec * 1'000'000'000 + now.tv_nsec;
  if (checked_at_ns.load(std::memory_order_relaxed) == now_ns) return;
  stay_in_front();
  checked_at_ns.store(now_ns, std::memory_order_relaxed);
}

}  // namespace

void catch_page_faults() noexcept {
  static pthread_once_t once = PTHREAD_ONCE_INIT;  // Unlike a static's guard, it survives a fork.
  ::pthread_once(&once, [] { has_key = ::pthread_key_create(&attempt_key, nullptr) == 0; });
  if (has_key) stay_in_front();
}

bool try_access(Bytes memory, void (*access)(const void*), const void* context) noexcept {
  if (!has_key) {
    access(context);
    return true;
  }
  stay_in_front_once_a_tick();
  Attempt attempt;  // NOLINT(cppcoreguidelines-pro-type-member-init): sigsetjmp() does that.
  attempt.memory = memory;
  if (sigsetjmp(attempt.way_out, 0) != 0) {
    ::pthread_setspecific(attempt_key, nullptr);
    return false;
  }
  ::pthread_setspecific(attempt_key, &attempt);
  access(context);
  ::pthread_setspecific(attempt_key, nullptr);
  return true;
}

}  // namespace stile::os
