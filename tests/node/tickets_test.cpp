// Tickets between real nodes. The target is in the test's own process, where a sanitizer can tell
// whether two writers' copies ever meet.
#include "stile/tickets.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "support/pair.hpp"

namespace stile::test {
namespace {

class Writer {
 public:
  explicit Writer(const Node& target) : endpoint(node.connect(target.address())) {}

  /// Why the endpoint stopped, if it did. It is then reset.
  Errc outcome(const Status& issued) {
    must(issued);
    if (next_completion(node.completions()).ok()) return Errc::ok;
    const Errc code = endpoint.error().value_or(Error(Errc::closed)).code();
    must(endpoint.reset());
    return code;
  }
  Ticket ticket(bool exclusive = false) {
    for (CallResult answer;;) {
      const Errc code = outcome(Ticket::ask(endpoint, {node.incarnation(), exclusive}, answer, {}));
      if (code != Errc::ok || answer.status != Errc::try_again) return must(Ticket::from(answer));
    }
  }
  Errc write(Ticket with, const Put& put) { return outcome(with.write(endpoint, {&put, 1}, {})); }
  /// Another writer's copy that is under way may refuse it.
  Errc insist(Ticket with, const Put& put) {
    Errc code = write(with, put);
    while (code == Errc::access_denied) code = write(ticket(true), put);
    return code;
  }

  Node node = must(Node::start({}));
  Endpoint endpoint;
};

class TicketedWrites : public testing::Test {
 protected:
  [[nodiscard]] RemoteAddress start() const { return region_.handle().at(0); }

  std::array<std::vector<std::byte>, 2> blocks_{pattern(kMiB, 1), pattern(kMiB, 2)};
  std::vector<std::byte> memory_ = std::vector<std::byte>(kMiB);
  Node target_ = must(Node::start({}));
  Tickets tickets_ = must(Tickets::serve(target_));
  Region region_ = must(tickets_.register_region(target_, memory_));
  Writer first_{target_};
  Writer second_{target_};
};

TEST_F(TicketedWrites, TheHandleAloneOnlyReadsAndATicketServesOnce) {
  const Ticket ticket = first_.ticket();
  EXPECT_EQ(first_.write(ticket, {blocks_[0], start()}), Errc::ok);
  EXPECT_EQ(first_.write(ticket, {blocks_[1], start()}), Errc::access_denied);
  EXPECT_EQ(first_.outcome(first_.endpoint.put(blocks_[1], start(), Tag{})), Errc::access_denied);
  EXPECT_EQ(first_.outcome(first_.endpoint.add(start(), 1, Tag{})), Errc::access_denied);
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[1], start() + 1}), Errc::out_of_bounds);
  EXPECT_EQ(first_.outcome(first_.endpoint.get(blocks_[1], start(), Tag{})), Errc::ok);
  EXPECT_TRUE(same(blocks_[1], blocks_[0]));
  region_.revoke();
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[1], start()}), Errc::bad_key);
}

TEST_F(TicketedWrites, AKeyThatIsHalfRightGetsTheAnswerOfAWrongOne) {
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[0], start()}), Errc::ok);
  std::array<Put, 1> puts{Put{blocks_[1], start()}};
  first_.ticket().mark(puts);
  for (const std::uint64_t mistake : {0x5A5A'5A5AULL, 0x5A5A'5A5A'5A5A'5A5AULL}) {
    RemoteAddress to = puts[0].to;
    to.key = RegionKey{static_cast<std::uint64_t>(to.key) ^ mistake};
    EXPECT_EQ(first_.outcome(first_.endpoint.put(blocks_[1], to, Tag{})), Errc::bad_key);
    EXPECT_EQ(first_.outcome(first_.endpoint.get(blocks_[1], to, Tag{})), Errc::bad_key);
    EXPECT_EQ(first_.outcome(first_.endpoint.add(to, 1, Tag{})), Errc::bad_key);
  }
}

// Otherwise one guess would try as many keys as there are tickets.
TEST_F(TicketedWrites, AGuessGainsNothingByOthersTicketsNorByThoseFromBeforeTheLastGuess) {
  const Put put{blocks_[0], start()};
  const Ticket honest = second_.ticket();
  EXPECT_EQ(first_.write(honest, put), Errc::bad_key);
  for (int anchors = 0; anchors < 2; ++anchors) std::ignore = first_.ticket();
  for (const std::uint64_t mistake : {0x5A5A'5A5AULL, 0x5A5A'5A5A'0000'0000ULL}) {
    const Ticket spare = first_.ticket();
    Put guess = put;
    guess.to.key = RegionKey{static_cast<std::uint64_t>(put.to.key) ^ mistake};
    EXPECT_EQ(first_.write(first_.ticket(), guess), Errc::bad_key);
    first_.endpoint = first_.node.connect(target_.address());
    std::ignore = first_.ticket();
    EXPECT_EQ(first_.write(spare, put), Errc::bad_key);
  }
  EXPECT_EQ(second_.write(honest, put), Errc::ok);
  EXPECT_EQ(first_.write(first_.ticket(), put), Errc::ok);
}

TEST_F(TicketedWrites, AWriterThatHasAKeyLosesNoTicketByAWrongOne) {
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[0], start()}), Errc::ok);
  const Region other = must(tickets_.register_region(target_, blocks_[1]));
  RemoteAddress nowhere = start();
  nowhere.key = RegionKey{~static_cast<std::uint64_t>(nowhere.key)};
  const std::array tickets{first_.ticket(), first_.ticket()};
  EXPECT_EQ(first_.write(tickets[0], {blocks_[0], nowhere}), Errc::bad_key);
  EXPECT_EQ(first_.write(tickets[1], {blocks_[0], other.handle().at(0)}), Errc::ok);
}

TEST_F(TicketedWrites, NeitherARevokedKeyNorTheClocksCostsAWriterItsOtherTickets) {
  for (int anchors = 0; anchors < 2; ++anchors) std::ignore = first_.ticket();
  const Ticket spare = first_.ticket();
  Region other = must(tickets_.register_region(target_, blocks_[1]));
  const RemoteAddress revoked = other.handle().at(0);
  other.revoke();
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[0], revoked}), Errc::bad_key);
  std::array<std::byte, 8> word{};
  EXPECT_EQ(first_.outcome(first_.endpoint.get(word, revoked, Tag{})), Errc::bad_key);
  EXPECT_EQ(first_.outcome(first_.endpoint.get(word, kNodeClock, Tag{})), Errc::ok);
  first_.endpoint = first_.node.connect(target_.address());
  EXPECT_EQ(first_.write(spare, {blocks_[0], start()}), Errc::ok);
}

TEST_F(TicketedWrites, AWriterOfARegionThatIsNewToItLearnsThatItsTicketHasBeenClosed) {
  const Ticket ticket = first_.ticket();
  EXPECT_EQ(first_.write(ticket, {blocks_[0], start()}), Errc::ok);
  const Region other = must(tickets_.register_region(target_, blocks_[1]));
  EXPECT_EQ(first_.write(ticket, {blocks_[0], other.handle().at(0)}), Errc::access_denied);
}

TEST_F(TicketedWrites, ARegionOutlastsAnyNumberOfRevocationsOfOthers) {
  for (int round = 0; round < 40'000; ++round)
    must(tickets_.register_region(target_, std::span(blocks_[1]).first(1)));
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[0], start()}), Errc::ok);
}

// Only a sanitizer sees a call that is handled by a ledger which has been freed.
TEST_F(TicketedWrites, TheyMayBeAssignedToWhilePeersAsk) {
  Node busy = must(Node::start({}));
  Node spare = must(Node::start({}));
  Writer writer(busy);
  for (int round = 0; round < 50; ++round) {
    Tickets served = must(Tickets::serve(busy));
    Tickets other = must(Tickets::serve(spare));
    std::array<CallResult, 200> answers;
    for (CallResult& answer : answers) must(Ticket::ask(writer.endpoint, {1}, answer, {}));
    EXPECT_TRUE(next_completion(writer.node.completions()).ok());
    served = std::move(other);
    for (std::size_t left = answers.size() - 1; left > 0; --left)
      EXPECT_TRUE(next_completion(writer.node.completions()).ok());
    EXPECT_THAT(answers.back().status, testing::AnyOf(Errc::ok, Errc::not_found));
  }
}

TEST_F(TicketedWrites, AMalformedCallAndASecondServerAreRefused) {
  CallResult answer;
  const Call empty{.service = Service::tickets, .result = &answer};
  EXPECT_EQ(first_.outcome(first_.endpoint.call(empty, Tag{})), Errc::ok);
  EXPECT_EQ(Ticket::from(answer).error().code(), Errc::invalid_argument);
  EXPECT_EQ(Tickets::serve(target_).error().code(), Errc::invalid_argument);
}

TEST_F(TicketedWrites, TheRestOfAPutThatIsHalfReceivedDoesNotLandOnALaterWrite) {
  const Ticket ticket = first_.ticket();
  must(first_.node.inject(stall_in_mid_piece(FaultDirection::sent)));
  const Put stalled{std::span(blocks_[0]).first(kPieceBytes), start()};
  must(ticket.write(first_.endpoint, {&stalled, 1}, {}));
  await_half_written(std::span(memory_).first(kPieceBytes));
  EXPECT_EQ(second_.insist(second_.ticket(), {blocks_[1], start()}), Errc::ok);
  first_.node.clear_faults();
  EXPECT_EQ(first_.outcome({}), Errc::access_denied);
  EXPECT_TRUE(same(memory_, blocks_[1]));
  EXPECT_EQ(first_.write(first_.ticket(), {blocks_[0], start()}), Errc::ok);
  EXPECT_TRUE(same(memory_, blocks_[0]));
}

class TicketsUnderFaults : public TicketedWrites,
                           public testing::WithParamInterface<FaultAction> {};

TEST_P(TicketsUnderFaults, OfTwoWritesAtOnceANewerOneThatSucceedsIsLeftWhole) {
  for (unsigned round = 0; round < 24; ++round) {
    const Ticket older = first_.ticket();
    const Ticket newer = second_.ticket();
    must(first_.node.inject({.action = GetParam(),
                             .lane = round % kFabricLanes,
                             .after_bytes = round * kPieceBytes / 5}));
    std::jthread other([&] {
      const Errc code = first_.write(older, {blocks_[0], start()});
      EXPECT_TRUE(code == Errc::ok || code == Errc::access_denied) << name(code);
    });
    EXPECT_EQ(second_.insist(newer, {blocks_[1], start()}), Errc::ok);
    first_.node.clear_faults();
    other.join();
    ASSERT_TRUE(same(memory_, blocks_[1])) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, TicketsUnderFaults, every_fault_action(), action_name);

}  // namespace
}  // namespace stile::test
