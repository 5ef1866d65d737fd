// A name server that does not answer, as libcurl and Node::resolve meet it.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>

#include "stile/node.hpp"
#include "stile/registry.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace {

constexpr std::string_view kSilentHost = "etcd.invalid";
constexpr std::string_view kSlowHost = "peer.invalid";
std::atomic<bool> slow_host_is_known = false;
std::atomic<int> slow_host_questions = 0;
std::atomic<bool> resolver_may_give_up = false;
std::atomic<bool> resolver_has_given_up = false;

}  // namespace

// It stands in for the C library's, in all of this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  using namespace stile::test;
  if (host != nullptr && host == kSlowHost) {
    ++slow_host_questions;
    for (const auto until = Clock::now() + 10s; !slow_host_is_known && Clock::now() < until;) {
      std::this_thread::sleep_for(10ms);
    }
    host = "127.0.0.1";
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

TEST(SilentResolverTimed, FailsResolveInTwoSecondsAndItsLateAnswerServesTheNextCall) {
  Node node = must(Node::start({}));
  const std::string named =
      std::string(kSlowHost) + ":" + std::to_string(node.address().lanes[0].socket.port);
  const auto began = Clock::now();
  EXPECT_THAT(node.resolve(named), FailsWith(Errc::peer_failed, "name server"));
  EXPECT_LT(Clock::now() - began, 3s);
  slow_host_is_known = true;
  EXPECT_EQ(must(node.resolve(named)), node.address());
  EXPECT_EQ(slow_host_questions, 1);
  EXPECT_EQ(must(node.resolve(named)), node.address());
  EXPECT_EQ(slow_host_questions, 2);
}

}  // namespace
}  // namespace stile::test
