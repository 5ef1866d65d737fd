// A node without a key is for its own user.
#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr uid_t kNobody = 65534;
constexpr uid_t kAnother = 61874;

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
  EXPECT_EQ(ping_as(kAnother, node), Errc::peer_failed);
  EXPECT_GT(node.snapshot().counters.connections_refused, 0U);
  EXPECT_EQ(ping_as(kNobody, must(Node::start({.insecure = true}))), Errc::ok);
}

// The system call changes one thread's user, where the C library's would change them all.
Node start_as(uid_t user) {
  std::optional<Node> node;
  std::thread([&] {
    ASSERT_EQ(::syscall(SYS_setresuid, -1, user, -1), 0);
    node = must(Node::start({}));
  }).join();
  return std::move(node).value();
}

// In a user namespace, every user that is not mapped is shown as that.
TEST(LocalUsers, NobodyIsNotTrustedEvenByANodeThatRunsAsNobody) {
  if (::geteuid() != 0) GTEST_SKIP() << "it needs root, to be another user";
  EXPECT_EQ(ping_as(kAnother, start_as(kAnother)), Errc::ok);
  EXPECT_EQ(ping_as(kNobody, start_as(kNobody)), Errc::peer_failed);
}

}  // namespace
}  // namespace stile::test
