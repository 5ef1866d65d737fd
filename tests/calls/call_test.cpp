// Calls, on real sockets.
#include <latch>

#include "nodes.hpp"

namespace stile::test {
namespace {

constexpr Service kTickets = Service::first_free;

struct Handler final : CallHandler {
  CallResult handle(const Caller& caller, ConstBytes request) noexcept override {
    return body(caller, request);
  }
  Doorbell* doorbell_to_ring() noexcept override { return doorbell; }

  Doorbell* doorbell = nullptr;
  std::function<CallResult(const Caller&, ConstBytes)> body;
};

struct Calls : TwoNodes {
  Handler handler;
  Serving serving = must(receiver->serve(kTickets, handler));
};

TEST_F(Calls, NameTheirCallerAndReturnAStatusThatStopsNothing) {
  handler.body = [](const Caller& caller, ConstBytes request) {
    return CallResult::of(caller.address.incarnation + request.size(), Errc::access_denied);
  };
  CallResult result;
  must(endpoint.call({kTickets, ConstBytes(source).first(kMaxCallBytes), &result}, Tag{}));
  const Completion done = next();
  EXPECT_EQ(done.code, Errc::ok);
  EXPECT_EQ(static_cast<Errc>(done.value), Errc::access_denied);
  EXPECT_EQ(result.status, Errc::access_denied);
  EXPECT_EQ(result.as<std::uint64_t>(), sender.incarnation() + kMaxCallBytes);
  EXPECT_FALSE(endpoint.error());
}

TEST_F(Calls, ToAServiceThatIsUnknownOrHasStoppedGetNotFound) {
  serving.stop();
  for (const Service service : {kTickets, Service{65535}}) {
    must(endpoint.call({service}, Tag{}));
    EXPECT_EQ(static_cast<Errc>(next().value), Errc::not_found);
  }
}

TEST_F(Calls, ThatAreTooLongAndServicesThatAreTakenAreRefused) {
  EXPECT_THAT(endpoint.call({kTickets, ConstBytes(source).first(kMaxCallBytes + 1)}),
              FailsWith(Errc::invalid_argument, "4160"));
  EXPECT_EQ(code_of(receiver->serve(kTickets, handler)), Errc::invalid_argument);
  EXPECT_EQ(code_of(receiver->serve(Service::notifications, handler)), Errc::invalid_argument);
}

TEST_F(Calls, AreOverWhenTheirServiceHasStopped) {
  std::latch entered(1);
  bool left = false;
  handler.body = [&](const Caller&, ConstBytes) {
    entered.count_down();
    std::this_thread::sleep_for(10ms);
    left = true;
    return CallResult{};
  };
  must(endpoint.call({kTickets}));
  entered.wait();
  serving.stop();
  EXPECT_TRUE(left);
}

TEST_F(Calls, HaveRungTheirHandlersDoorbellsWhenTheirServiceHasStopped) {
  std::array<Doorbell, 2> doorbells;
  const std::uint32_t seen = doorbells[0].rings();
  handler.body = [&](const Caller&, ConstBytes request) {
    handler.doorbell = &doorbells.at(request.size());
    return CallResult{};
  };
  must(endpoint.call({kTickets}));
  must(endpoint.call({kTickets, ConstBytes(source).first(1)}, Tag{}));
  EXPECT_EQ(next().code, Errc::ok);
  serving.stop();
  for (const Doorbell& doorbell : doorbells) EXPECT_NE(doorbell.rings(), seen);
}

TEST_F(Calls, AreHandledOnceAndInOrderAndKeepTheirResultsWhileLanesFail) {
  std::uint64_t ticket = 0;
  handler.body = [&](const Caller&, ConstBytes request) {
    const Errc status = number_in(request) == ticket ? Errc::ok : Errc::invalid_argument;
    return CallResult::of(ticket++, status);
  };
  std::vector<CallResult> results(4000);
  for (std::uint64_t number = 0; number < results.size(); ++number) {
    const bool last_of_round = number % 10 == 9;
    must(endpoint.call({kTickets, bytes_of(number), &results[number]},
                       last_of_round ? OptionalTag(Tag{}) : std::nullopt));
    if (!last_of_round) continue;
    perhaps_break_a_lane();
    ASSERT_EQ(next().code, Errc::ok);
  }
  serving.stop();
  EXPECT_EQ(ticket, results.size());
  for (std::uint64_t number = 0; number < results.size(); ++number) {
    ASSERT_EQ(results[number].status, Errc::ok);
    ASSERT_EQ(results[number].as<std::uint64_t>(), number);
  }
  EXPECT_GT(sender.snapshot().counters.reissued_operations, 0U);
}

TEST_F(Calls, WhoseAnswersAreLostWithEveryLaneAreNotHandledAgain) {
  std::atomic<std::uint64_t> handled = 0;
  handler.body = [&](const Caller&, ConstBytes) { return CallResult::of(++handled); };
  must(endpoint.ping(Tag{}));
  ASSERT_TRUE(next().ok());
  must(sender.inject(kStallReplies));
  CallResult result;
  must(endpoint.call({kTickets, {}, &result}, Tag{}));
  await("the call", [&] { return handled == 1; });
  must(sender.inject({.action = FaultAction::kill}));
  await("no connections", [&] { return receiver->snapshot().origins.at(0).connections == 0; });
  sender.clear_faults();
  EXPECT_TRUE(next().ok());
  EXPECT_EQ(result.as<std::uint64_t>(), 1U);
  EXPECT_EQ(handled, 1U);
  serving.stop();
}

}  // namespace
}  // namespace stile::test
