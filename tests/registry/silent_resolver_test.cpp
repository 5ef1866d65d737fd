// A name server that does not answer, as libcurl meets it.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>

#include "stile/registry.hpp"
#include "support/checks.hpp"

namespace {

constexpr std::string_view kSilentHost = "etcd.invalid";
std::atomic<bool> resolver_may_give_up = false;
std::atomic<bool> resolver_has_given_up = false;

}  // namespace

// It stands in for the C library's, in all of this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  using namespace stile::test;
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

}  // namespace
}  // namespace stile::test
