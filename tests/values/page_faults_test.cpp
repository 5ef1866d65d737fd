// Handlers that the program installs after ours.
#include "os/page_faults.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

namespace stile::os {
namespace {

using testing::ExitedWithCode;
using testing::KilledBySignal;

constexpr int kCutShort = 7;
struct sigaction displaced;

void pass_on_by_raising(int signal) {
  ::sigaction(signal, &displaced, nullptr);
  const sigset_t none{};
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);  // TSan ignores SA_NODEFER.
  ::pthread_kill(::pthread_self(), signal);
}

void pass_on_and_stay(int signal) {
  struct sigaction own {};
  ::sigaction(signal, nullptr, &own);
  pass_on_by_raising(signal);
  ::sigaction(signal, &own, nullptr);
}

Bytes page_beyond_its_file() {
  void* const page = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, ::memfd_create("empty", 0), 0);
  return {static_cast<const std::byte*>(page), 1};
}

void load(Bytes memory) {
  [[maybe_unused]] const std::byte value = *static_cast<const volatile std::byte*>(memory.data());
}

void await_a_tick() {
  const auto read = [] {
    timespec now{};
    ::clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    return now.tv_nsec;
  };
  for (const auto began = read(); read() == began;) ::usleep(100);
}

[[noreturn]] void attempt_under(void (*later_handler)(int), void (*access)(Bytes)) {
  ::prctl(PR_SET_DUMPABLE, 0);
  const rlimit cpu_s{10, 10};  // A loop ends by SIGKILL.
  ::setrlimit(RLIMIT_CPU, &cpu_s);
  struct sigaction action {};
  ::sigaction(SIGBUS, &action, nullptr);  // A sanitizer has a handler of its own.
  catch_page_faults();
  action.sa_handler = later_handler;
  action.sa_flags = 0;
  ::sigaction(SIGBUS, &action, &displaced);
  await_a_tick();  // An earlier test may have made an access just now.
  const Bytes memory = page_beyond_its_file();
  ::_exit(try_access(memory, [&] { access(memory); }) ? 0 : kCutShort);
}

TEST(ALaterHandlerThatRaises, LetsAFaultInTheMemoryBeSurvived) {
  EXPECT_EXIT(attempt_under(pass_on_by_raising, load), ExitedWithCode(kCutShort), "");
}

TEST(ALaterHandlerThatRaises, LetsAFaultElsewhereEndTheProcess) {
  const auto stray = [](Bytes) { load(page_beyond_its_file()); };
  EXPECT_EXIT(attempt_under(pass_on_by_raising, stray), KilledBySignal(SIGBUS), "");
}

TEST(ALaterHandlerThatRaises, LetsASignalThatWasNoFaultEndTheProcess) {
  const auto signalled = [](Bytes) { ::pthread_kill(::pthread_self(), SIGBUS); };
  EXPECT_EXIT(attempt_under(pass_on_by_raising, signalled), KilledBySignal(SIGBUS), "");
}

TEST(ALaterHandlerThatRaises, MakesNoLoopByInstallingItselfAgain) {
  const auto stray = [](Bytes) { load(page_beyond_its_file()); };
  EXPECT_EXIT(attempt_under(pass_on_and_stay, stray), KilledBySignal(SIGBUS), "");
  EXPECT_EXIT(attempt_under(pass_on_and_stay, load), ExitedWithCode(kCutShort), "");
}

void* lost_page;

void mend_and_pass_on(int signal) {
  if (::mmap(lost_page, 1, PROT_READ, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != lost_page)
    ::_exit(1);
  pass_on_by_raising(signal);
}

TEST(ALaterHandlerThatRaises, LetsAFaultThatWouldNotRecurBeSurvived) {
  const auto note_and_load = [](Bytes memory) {
    lost_page = const_cast<std::byte*>(memory.data());  // NOLINT(*-const-cast)
    load(memory);
  };
  EXPECT_EXIT(attempt_under(mend_and_pass_on, note_and_load), ExitedWithCode(kCutShort), "");
}

constexpr int kHeard = 9;

TEST(ALaterHandlerThatPassesNothingOn, HearsOnlyOfFaultsElsewhere) {
  const auto leave = [](int) { ::_exit(kHeard); };
  const auto stray = [](Bytes) { load(page_beyond_its_file()); };
  EXPECT_EXIT(attempt_under(leave, load), ExitedWithCode(kCutShort), "");
  EXPECT_EXIT(attempt_under(leave, stray), ExitedWithCode(kHeard), "");
}

[[noreturn]] void load_a_protected_page(bool is_in_the_attempt) {
  struct sigaction action {};
  action.sa_handler = [](int) { ::_exit(kHeard); };
  ::sigaction(SIGSEGV, &action, nullptr);
  catch_page_faults();
  const void* const page = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const Bytes memory(static_cast<const std::byte*>(page), 1);
  ::_exit(try_access(is_in_the_attempt ? memory : Bytes(), [&] { load(memory); }) ? 0 : kCutShort);
}

TEST(AnEarlierHandler, HearsOfAProtectedPageOnlyIfItIsNotInTheMemory) {
  EXPECT_EXIT(load_a_protected_page(true), ExitedWithCode(kCutShort), "");
  EXPECT_EXIT(load_a_protected_page(false), ExitedWithCode(kHeard), "");
}

TEST(TheDefaultAction, IsTakenOnlyForFaultsElsewhere) {
  const auto stray = [](Bytes) { load(page_beyond_its_file()); };
  EXPECT_EXIT(attempt_under(SIG_DFL, load), ExitedWithCode(kCutShort), "");
  EXPECT_EXIT(attempt_under(SIG_DFL, stray), KilledBySignal(SIGBUS), "");
}

}  // namespace
}  // namespace stile::os
