// A name server that does not answer, as libcurl meets it.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <thread>

#include "stile/registry.hpp"
#include "support/checks.hpp"

namespace {

constexpr std::string_view kSilentHost = "etcd.invalid";
constexpr std::string_view kBriefHost = "brief.invalid";
std::atomic<bool> is_in_a_lookup = false;
std::atomic<bool> is_about_to_fork = false;
std::atomic<bool> resolver_may_give_up = false;
std::atomic<bool> resolver_has_given_up = false;

}  // namespace

// It stands in for the C library's, in all of this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  using namespace stile::test;
  if (host != nullptr && host == kBriefHost) {
    is_in_a_lookup = true;
    is_about_to_fork.wait(false);
    std::this_thread::sleep_for(20ms);
    is_in_a_lookup = false;
    return EAI_NONAME;
  }
  if (host == nullptr || host != kSilentHost) {
    const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
    return real(host, service, hints, found);
  }
  for (const auto until = Clock::now() + kPatience;
       !resolver_may_give_up && Clock::now() < until;) {
    std::this_thread::sleep_for(10ms);
  }
  resolver_has_given_up = true;
  return EAI_AGAIN;
}

namespace stile::test {
namespace {

TEST(SilentResolver, DoesNotHoldARequestBeyondItsTimeout) {
  const Registry registry =
      must(Registry::open({.endpoints = {std::string(kSilentHost) + ":2379"}, .timeout = 200ms}));
  EXPECT_EQ(code_of(registry.find("a")), Errc::system);
  EXPECT_FALSE(resolver_has_given_up);
  resolver_may_give_up = true;
}

/// Not by _exit(), where TSan would report the parent's threads as leaked.
void end_child(int status) {
  ::syscall(SYS_exit_group, status);
}

// The child would inherit the resolver's locks.
void expect_a_fork_to_wait_for(const std::function<void(const std::string&)>& look_up) {
  is_about_to_fork = false;
  const std::jthread asker(look_up, std::string(kBriefHost) + ":2379");
  while (!is_in_a_lookup) std::this_thread::yield();
  const auto began = Clock::now();
  is_about_to_fork = true;
  is_about_to_fork.notify_all();
  const pid_t child = ::fork();
  if (child == 0) end_child(is_in_a_lookup && Clock::now() - began < 100ms ? 1 : 0);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST(BriefLookup, OfEtcdHoldsAForkOff) {
  expect_a_fork_to_wait_for([](const std::string& host) {
    EXPECT_EQ(code_of(must(Registry::open({{host}})).find("a")), Errc::system);
  });
}

TEST(BriefLookup, OfAPeerHoldsAForkOff) {
  expect_a_fork_to_wait_for(
      [](const std::string& host) { EXPECT_FALSE(SocketAddress::resolve(host).has_value()); });
}

TEST(SilentResolver, DoesNotHoldAForkForAsLongAsItTakes) {
  resolver_may_give_up = resolver_has_given_up = false;
  const std::jthread asker(
      [] { std::ignore = SocketAddress::resolve(std::string(kSilentHost) + ":1"); });
  std::this_thread::sleep_for(50ms);
  const pid_t child = ::fork();
  if (child == 0) end_child(0);
  EXPECT_FALSE(resolver_has_given_up);
  resolver_may_give_up = true;
  ::waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace stile::test
