// Two nodes whose lanes are direct, on the guest's three rails.
#include <gmock/gmock.h>

#include <array>

#include "direct_nodes.hpp"
#include "lanes/rdma/verbs.hpp"
#include "stile/stile.hpp"
#include "stile/tickets.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kBytes = 128 * kKiB;

struct Nodes {
  explicit Nodes(const Config& of_target = direct_config(2))
      : origin(must(Node::start(direct_config(1)))), target(must(Node::start(of_target))) {}

  [[nodiscard]] Errc outcome() const {
    const std::optional<Completion> done = origin.completions().wait(kPatience);
    return done ? done->code : Errc::try_again;
  }
  /// Puts a new block, and gets it back.
  void go_round() {
    fill_pattern(out(), ++rounds);
    must(endpoint.put(out(), region.handle().at(0)));
    endpoint.fence();
    must(endpoint.get(back(), region.handle().at(0), Tag{}));
    if (outcome() != Errc::ok) give_up("the get has failed", __FILE__, __LINE__);
    EXPECT_TRUE(same(memory, out()));
    EXPECT_TRUE(same(back(), out()));
  }
  /// Until the cards have brought all of a round's payload, and none was sent twice.
  void go_round_by_rdma() {
    await("a round by RDMA alone", [&] {
      const std::uint64_t before = read_by(origin) + read_by(target);
      const std::uint64_t reissued = origin.snapshot().counters.reissued_operations;
      go_round();
      return read_by(origin) + read_by(target) - before == 2 * kBytes &&
             origin.snapshot().counters.reissued_operations == reissued;
    });
  }

  [[nodiscard]] std::span<std::byte> out() { return std::span(buffers).first(kBytes); }
  [[nodiscard]] std::span<std::byte> back() { return std::span(buffers).last(kBytes); }

  std::vector<std::byte> buffers = std::vector<std::byte>(2 * kBytes);
  std::vector<std::byte> memory = std::vector<std::byte>(kBytes);
  Node origin;
  Node target;
  Exposure exposure = must(origin.expose(buffers, /*readable=*/true));
  Region region = must(target.register_region(memory));
  Endpoint endpoint = origin.connect(target.address());
  std::uint64_t rounds = 0;
};

TEST(RdmaDirect, CarriesPutsAndGetsWithNoCopyAtEitherEnd) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  EXPECT_EQ(total(nodes.origin, &RdmaSnapshot::copied_bytes), 0U);
  EXPECT_EQ(total(nodes.target, &RdmaSnapshot::copied_bytes), 0U);
}

TEST(RdmaDirect, SendsBytesOnceTheMemoryIsNoLongerExposed) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  nodes.exposure = {};
  const std::uint64_t before = nodes.origin.snapshot().counters.referenced_bytes;
  for (int count = 0; count < 3; ++count) nodes.go_round();
  EXPECT_EQ(nodes.origin.snapshot().counters.referenced_bytes, before);
}

TEST(RdmaDirect, SendsBytesToAPeerThatEncryptsOrIsNotDirect) {
  Config encrypting = direct_config(2, "");
  encrypting.encrypt = true;
  for (const Config& config : {encrypting, direct_config(2, "auto")}) {
    Nodes nodes(config);
    for (int count = 0; count < 3; ++count) nodes.go_round();
    EXPECT_EQ(total(nodes.origin, &RdmaSnapshot::connections), 0U);
    EXPECT_EQ(nodes.origin.snapshot().counters.referenced_bytes, 0U);
  }
}

TEST(RdmaDirect, LeavesItsWorkToTcpWhileRoceIsLostAndThenComesBack) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  {
    const Change lost = drop_roce();
    for (int count = 0; count < 5; ++count) nodes.go_round();
  }
  EXPECT_GT(nodes.origin.snapshot().counters.reissued_operations, 0U);
  nodes.go_round_by_rdma();
}

// Five packets of the block land, and then the cables go dead.
TEST(RdmaDirect, FinishesABlockByTcpInMidReadAndLandsNoneOfItLater) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  const std::uint64_t read_before = read_by(nodes.target);
  const Change cut = drop_roce("udp length > 1000 numgen inc mod 100000 >= 5");
  fill_pattern(nodes.out(), 100);
  must(nodes.endpoint.put(nodes.out(), nodes.region.handle().at(0), Tag{}));
  EXPECT_EQ(nodes.outcome(), Errc::ok);
  EXPECT_TRUE(same(nodes.memory, nodes.out()));
  EXPECT_LT(read_by(nodes.target) - read_before, kBytes);
  std::ranges::fill(nodes.memory, std::byte{0});
  run("nft flush chain bridge roce cut");
  std::this_thread::sleep_for(std::chrono::milliseconds(500));  // Twice a card's retries.
  EXPECT_TRUE(untouched(nodes.memory));
}

TEST(RdmaDirect, ComesBackAfterItsCablesWerePulled) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  {
    const Change pulled("for n in 0 1 2; do ip link set to_a$n down; done",
                        "for n in 0 1 2; do ip link set to_a$n up; done");
    for (int count = 0; count < 3; ++count) nodes.go_round();
  }
  nodes.go_round_by_rdma();
}

// An exposure keeps the card open, and its keys good.
TEST(RdmaDirect, ANodeHasDestroyedItsQueuePairsByTheTimeItHasGone) {
  must(lanes::rdma::load_verbs());
  auto& calls = const_cast<lanes::rdma::Verbs&>(lanes::rdma::verbs());
  static decltype(calls.destroy_qp) real = nullptr;
  static std::atomic<std::uint64_t> destroyed;
  std::optional<Nodes> nodes(std::in_place);
  const Exposure outlasting = must(nodes->target.expose(nodes->memory, /*readable=*/false));
  nodes->go_round_by_rdma();
  const std::uint64_t pairs = total(nodes->target, &RdmaSnapshot::connections);
  destroyed = 0;
  real = std::exchange(calls.destroy_qp, [](ibv_qp* pair) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    destroyed += std::string_view(pair->context->device->name).starts_with("rxe_b") ? 1 : 0;
    return real(pair);
  });
  std::ignore = Node(std::move(nodes->target));
  EXPECT_GE(destroyed, pairs);
  nodes.reset();
  calls.destroy_qp = real;
}

TEST(RdmaDirect, ServesTransfersBetweenRegionsAndTheirTicketsWithNoOtherCall) {
  Nodes nodes;
  nodes.exposure = {};
  const Region own = must(nodes.origin.register_region(nodes.buffers));
  const Tickets tickets = must(Tickets::serve(nodes.target));
  must(nodes.region.revoke());
  const Region pool = must(tickets.register_region(nodes.target, nodes.memory));
  Transfers transfers(nodes.origin);
  const Pages theirs(pool.handle().at(0), kBytes);
  await("both cards have read", [&] {
    fill_pattern(nodes.out(), ++nodes.rounds);
    const Address& peer = nodes.target.address();
    must(must(transfers.push(peer, Pages(nodes.out()), theirs, {.ticketed = true})).wait());
    must(must(transfers.pull(peer, theirs, Pages(nodes.back()), {.ticketed = true})).wait());
    EXPECT_TRUE(same(nodes.back(), nodes.out()));
    return read_by(nodes.origin) > 0 && read_by(nodes.target) > 0;
  });
}

TEST(RdmaDirect, RefusesAnOvertakenTicketsWriteBeforeItsCardReadsAnything) {
  Nodes nodes;
  nodes.go_round_by_rdma();
  const Tickets tickets = must(Tickets::serve(nodes.target));
  const Region pool = must(tickets.register_region(nodes.target, nodes.memory));
  const auto take_ticket = [&](std::uint64_t writer) {
    CallResult answer;
    must(Ticket::ask(nodes.endpoint, {.writer = writer}, answer, Tag{}));
    EXPECT_EQ(nodes.outcome(), Errc::ok);
    return must(Ticket::from(answer));
  };
  const auto write = [&](const Ticket& ticket, ConstBytes from) {
    must(ticket.write(nodes.endpoint, std::array{Put{from, pool.handle().at(0)}}, Tag{}));
    return nodes.outcome();
  };
  const Ticket older = take_ticket(1);
  const Ticket newer = take_ticket(2);
  fill_pattern(nodes.out(), 100);
  fill_pattern(nodes.back(), 101);
  EXPECT_EQ(write(newer, nodes.out()), Errc::ok);
  EXPECT_NE(write(older, nodes.back()), Errc::ok);
  EXPECT_TRUE(same(nodes.memory, nodes.out()));
}

TEST(RdmaDirect, LandsAnOutboxsBlocksStraightInTheInbox) {
  Nodes nodes;
  Inbox inbox = must(Inbox::open(nodes.target, {.slots = 2, .block_bytes = kBytes}));
  Outbox outbox = must(Outbox::open(nodes.origin, nodes.target.address()));
  await("its card has read", [&] {
    fill_pattern(nodes.out(), ++nodes.rounds);
    must(must(outbox.send(nodes.out())).wait());
    const Block block = must(inbox.receive(kPatience));
    EXPECT_TRUE(same(must(block.data()), nodes.out()));
    return read_by(nodes.target) > 0;
  });
  EXPECT_EQ(total(nodes.target, &RdmaSnapshot::copied_bytes), 0U);
}

}  // namespace
}  // namespace stile::test
