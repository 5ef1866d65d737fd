// A node without a key is for its own user.
#include <gtest/gtest.h>
#include <sys/fsuid.h>

#include <thread>

#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr uid_t kNobody = 65534;

/// A socket is owned by the file system user of the thread that made it, which threads inherit.
Errc ping_as(uid_t user, const Node& node) {
  Errc result{};
  std::thread([&] {
    ::setfsuid(user);
    Node caller = must(Node::start({}));
    Endpoint endpoint = caller.connect(node.address());
    must(endpoint.ping(Tag{}));
    result = next_completion(caller.completions()).code;
  }).join();
  return result;
}

TEST(LocalUsers, ANodeWithoutAKeyAdmitsAnotherUserOnlyIfItIsInsecure) {
  if (::geteuid() != 0) GTEST_SKIP() << "it needs root, to be another user";
  const Node node = must(Node::start({}));
  EXPECT_EQ(ping_as(0, node), Errc::ok);
  EXPECT_EQ(ping_as(kNobody, node), Errc::peer_failed);
  EXPECT_GT(node.snapshot().counters.connections_refused, 0U);
  EXPECT_EQ(ping_as(kNobody, must(Node::start({.insecure = true}))), Errc::ok);
}

}  // namespace
}  // namespace stile::test
