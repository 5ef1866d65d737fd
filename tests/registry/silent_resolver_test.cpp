// A name server that does not answer, as libcurl and Node::resolve meet it.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <resolv.h>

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
/// Each of these is known only after a first server has been waited for.
constexpr std::string_view kSecondServers = ".second.invalid";
std::atomic<int> second_server_questions = 0;
std::atomic<bool> resolver_may_give_up = false;
std::atomic<bool> resolver_has_given_up = false;

}  // namespace

// It stands in for the C library's, in all of this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  using namespace stile::test;
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host != nullptr && std::string_view(host).ends_with(kSecondServers)) {
    ++second_server_questions;
    const int error = real("localhost", service, hints, found);  // Which settles its settings.
    std::this_thread::sleep_for(std::chrono::seconds(_res.retrans));
    return error;
  }
  if (host != nullptr && host == kSlowHost) {
    ++slow_host_questions;
    for (const auto until = Clock::now() + 10s; !slow_host_is_known && Clock::now() < until;) {
      std::this_thread::sleep_for(10ms);
    }
    host = "127.0.0.1";
  }
  if (host == nullptr || host != kSilentHost) {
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

TEST(SilentResolverTimed, ThatHasASecondServerFailsNoCallHoweverManyNamesThatHas) {
  Node node = must(Node::start({}));
  const std::string port = std::to_string(node.address().lanes[0].socket.port);
  const std::string named = "a.second.invalid:" + port + ",a.second.invalid:1,b.second.invalid:2";
  for (int call = 1; call <= 4; ++call) {
    ASSERT_THAT(node.resolve(named), Succeeds());
    EXPECT_EQ(second_server_questions, 2 * call);
  }
}

}  // namespace
}  // namespace stile::test
