// Priorities, as the sockets at both ends show them.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>
#include <set>

#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

using testing::ElementsAre;

constexpr Dscp kOrigins{.urgent = 46, .normal = 4, .bulk = 8};
constexpr Dscp kTargets{.urgent = 34, .normal = 5, .bulk = 1};

struct Marking : testing::Test {
  /// Those of this process's connections, whichever end they are.
  [[nodiscard]] static std::set<unsigned> dscps() {
    std::set<unsigned> found;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int fd = std::stoi(entry.path().filename());
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      if (::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) != 0 ||
          peer.sin_family != AF_INET) {
        continue;
      }
      int field = 0;
      size = sizeof field;
      if (::getsockopt(fd, IPPROTO_IP, IP_TOS, &field, &size) == 0)
        found.insert(static_cast<unsigned>(field) >> 2U);
    }
    return found;
  }

  /// A connection that replaces another has the class only from its first frame on.
  template <typename Work>
  static void await_marks(Priority priority, const Work& work) {
    await("both ends mark their packets", [&] {
      work();
      return dscps() == std::set{kOrigins.of(priority), kTargets.of(priority)};
    });
  }

  [[nodiscard]] static Node start(Dscp dscp) {
    return must(Node::start({.lanes = {{.listen = "127.0.0.1:0"}}, .dscp = dscp}));
  }

  std::vector<std::byte> memory = std::vector<std::byte>(4096);
  std::vector<std::byte> block = pattern(4096, 1);
  Node origin = start(kOrigins);
  Node target = start(kTargets);
  Region region = must(target.register_region(memory));
};

TEST_F(Marking, BothEndsFollowAnEndpointsPriorityByTheirOwnSettings) {
  Endpoint endpoint = origin.connect(target.address());
  EXPECT_EQ(endpoint.priority(), Priority::normal);
  for (const Priority each : {Priority::normal, Priority::urgent, Priority::bulk}) {
    must(endpoint.set_priority(each));
    EXPECT_EQ(endpoint.priority(), each);
    await_marks(each, [&] {
      must(endpoint.put(block, region.handle().at(0), Tag{1}));
      EXPECT_TRUE(next_completion(origin.completions()).ok());
    });
  }
}

TEST_F(Marking, ATransferGivesItsEndpointItsPriority) {
  Transfers transfers(origin);
  for (const Priority each : {Priority::bulk, Priority::urgent, Priority::normal}) {
    await_marks(each, [&] {
      const Pages to(region.handle().at(0), block.size());
      must(must(transfers.push(target.address(), Pages(block), to, {.priority = each})).wait());
    });
  }
}

TEST_F(Marking, AnOutboxHasThePriorityThatItWasGivenLast) {
  Inbox inbox = must(Inbox::open(target, {.slots = 4, .block_bytes = block.size()}));
  Outbox outbox = must(Outbox::open(origin, target.address(), {.priority = Priority::bulk}));
  const auto hand_off = [&] {
    must(must(outbox.send(block)).wait());
    std::ignore = must(inbox.receive());
  };
  await_marks(Priority::bulk, hand_off);
  must(outbox.set_priority(Priority::urgent));
  await_marks(Priority::urgent, hand_off);
}

TEST_F(Marking, WhatIsNoPriorityOrNoDscpIsRefused) {
  constexpr Priority kNone{2};
  const auto refused = FailsWith(Errc::invalid_argument, "urgent, normal or bulk");
  EXPECT_THAT(origin.connect(target.address()).set_priority(kNone), refused);
  EXPECT_THAT(Outbox::open(origin, target.address(), {.priority = kNone}), refused);
  EXPECT_THAT(Transfers(origin).push(target.address(), {}, {}, {.priority = kNone}), refused);
  EXPECT_THAT(Node::start({.dscp = {.bulk = 64}}), FailsWith(Errc::invalid_argument, "DSCP"));
}

TEST(DscpSettings, AreReadFromToml) {
  const Dscp dscp = must(Config::parse("dscp_urgent = 46\ndscp_bulk = 1")).dscp;
  EXPECT_THAT((std::array{dscp.urgent, dscp.normal, dscp.bulk}), ElementsAre(46, 0, 1));
}

}  // namespace
}  // namespace stile::test
