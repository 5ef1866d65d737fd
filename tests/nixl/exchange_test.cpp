// A listener's bounds, and the threads of exchanges and monitors under TSan.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

#include "nixl/completion_monitor.hpp"
#include "nixl/exchanger.hpp"
#include "nixl/listener.hpp"
#include "nixl/mailbox.hpp"
#include "nixl/packing.hpp"

namespace stile::nixl {
namespace {

using namespace std::chrono_literals;
using Verb = ExchangeCall::Verb;

struct Party {
  explicit Party(const std::string& name) : agent(Backend::start(node, name).value()) {}

  [[nodiscard]] bool knows(std::string_view name) const {
    return agent.backend().find_peer(name).has_value();
  }

  Node node = Node::start({}).value();
  Agent agent;
  Exchanger exchanger{node, agent};
};

class NixlListener : public testing::Test {
 protected:
  Errc call(std::uint64_t session, ExchangeCall header, std::string_view rest = {}) {
    std::string request;
    pack(request, header);
    request += rest;
    const Caller caller{client.node.address(), session};
    return listener->handle(caller, std::as_bytes(std::span(request)), now).status;
  }

  Errc send_whole(const std::string& metadata) {
    return call(0, {Verb::send, 0, static_cast<std::uint32_t>(metadata.size())}, metadata);
  }

  Instant now = Instant::clock::now();
  Party server{"server"};
  Party client{"client"};
  std::unique_ptr<Listener> listener = Listener::start(server.agent, {}, 0).value();
  std::string port = fmt::format("127.0.0.1:{}", listener->port());
};

TEST_F(NixlListener, RefusesWhatIsMalformedTooLongOrAnothers) {
  EXPECT_EQ(listener->handle({client.node.address()}, {}).status, Errc::invalid_argument);
  EXPECT_EQ(call(1, {Verb{3}}), Errc::invalid_argument);
  EXPECT_EQ(call(1, {Verb::send, 0, kMaxExchangedBytes + 1}, "x"), Errc::invalid_argument);
  EXPECT_EQ(call(1, {Verb::send, UINT32_MAX, 8}, "xx"), Errc::invalid_argument);
  EXPECT_EQ(call(1, {Verb::send, 4, 8}, "xx"), Errc::try_again);
  EXPECT_EQ(call(1, {Verb::fetch, 0}), Errc::ok);
  EXPECT_EQ(call(1, {Verb::fetch, UINT32_MAX}), Errc::try_again);
  EXPECT_EQ(send_whole("nonsense"), Errc::invalid_argument);
  Party other("other");
  EXPECT_EQ(send_whole(other.agent.metadata().value()), Errc::invalid_argument);
  EXPECT_FALSE(server.knows("other"));
  EXPECT_EQ(send_whole(client.agent.metadata().value()), Errc::ok);
  EXPECT_TRUE(server.knows("client"));
}

class NixlListenersBound : public NixlListener, public testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(BytesOfEach, NixlListenersBound, testing::Values(kMaxExchangedBytes, 8));

TEST_P(NixlListenersBound, PutsANewcomerOffUntilAnExchangeHasBeenAbandoned) {
  const unsigned total = GetParam();
  const std::size_t most =
      std::min(Listener::kMostUnfinished, Listener::kMostUnfinishedBytes / total);
  for (std::size_t session = 0; session < most; ++session)
    ASSERT_EQ(call(session, {Verb::send, 0, total}, "x"), Errc::ok);
  now += Listener::kAbandonedAfter - 1ms;
  EXPECT_EQ(call(most, {Verb::send, 0, total}, "x"), Errc::try_again);
  EXPECT_EQ(call(most, {Verb::fetch, 0}), Errc::try_again);
  EXPECT_EQ(call(0, {Verb::send, 1, total}, "x"), Errc::ok);
  now += 1ms;
  EXPECT_EQ(call(most, {Verb::send, 0, total}, "x"), Errc::ok);
  EXPECT_EQ(call(0, {Verb::send, 2, total}, "x"), Errc::ok);
  EXPECT_EQ(call(1, {Verb::send, 1, total}, "x"), Errc::try_again);
  EXPECT_EQ(call(2, {Verb::send, 1, total}, "x"), Errc::ok);
}

TEST_F(NixlListener, GivesFetchesOfOneEditionOneCopyAndALaterFetchTheNext) {
  std::vector<char> pool(1000);
  std::vector<ByteRange> bytes;
  bytes.reserve(pool.size());
  for (const char& each : pool) bytes.push_back({reinterpret_cast<std::uintptr_t>(&each), 1});
  ASSERT_TRUE(server.agent.register_memory(bytes));
  const std::size_t size_bytes = server.agent.metadata()->size();
  const std::size_t fetches = Listener::kMostUnfinishedBytes / size_bytes + 2;
  for (std::size_t session = 0; session < fetches; ++session)
    ASSERT_EQ(call(session, {Verb::fetch, 0}), Errc::ok);
  EXPECT_TRUE(server.agent.deregister_memory(bytes));
  const ExchangeCall last{Verb::fetch, static_cast<std::uint32_t>(size_bytes - 1)};
  EXPECT_EQ(call(0, last), Errc::ok);
  EXPECT_EQ(call(0, {Verb::fetch, 0}), Errc::ok);
  EXPECT_EQ(call(0, last), Errc::try_again);
  EXPECT_EQ(call(1, last), Errc::ok);
}

using NixlListenerTimed = NixlListener;

TEST_F(NixlListenerTimed, ThatIsFullForLongerThanTheDeadlineStillTakesWhoeverWaits) {
  Node node = Node::start({}).value();
  Agent agent(std::make_shared<Backend>(node, "patient", 2s));
  Exchanger exchanger(node, agent);
  now += 3s - Listener::kAbandonedAfter;
  for (std::size_t session = 0; session < Listener::kMostUnfinished; ++session)
    ASSERT_EQ(call(session, {Verb::send, 0, 8}, "x"), Errc::ok);
  ASSERT_TRUE(exchanger.send(port, agent.metadata().value()));
  for (const Instant give_up_at = now + 1min; !server.knows("patient");) {
    ASSERT_LT(Instant::clock::now(), give_up_at);
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(NixlListener, ServesSeveralClientsWhileItsAgentRegisters) {
  std::vector<std::jthread> threads;
  for (const char* const name : {"a", "b", "c"}) {
    threads.emplace_back([this, name] {
      Party party(name);
      EXPECT_TRUE(party.exchanger.fetch(port, "server"));
      EXPECT_TRUE(party.exchanger.send(port, party.agent.metadata().value()));
      while (!server.knows(name)) std::this_thread::sleep_for(1ms);
      EXPECT_TRUE(party.knows("server"));
      EXPECT_TRUE(party.exchanger.invalidate(port));
      while (server.knows(name)) std::this_thread::sleep_for(1ms);
    });
  }
  std::vector<char> pool(200);
  std::vector<ByteRange> bytes;
  for (const char& each : pool) {
    bytes.push_back({reinterpret_cast<std::uintptr_t>(&each), 1});
    EXPECT_TRUE(server.agent.register_memory({&bytes.back(), 1}));
  }
  threads.clear();
  EXPECT_TRUE(server.agent.deregister_memory(bytes));
}

TEST(NixlMonitors, MissNoTransferAndNoNotification) {
  Party sender("sender");
  Party receiver("receiver");
  ASSERT_TRUE(sender.agent.add_peer(receiver.agent.metadata().value()));
  const PreparedList here = sender.agent.new_list("sender").value();
  const PreparedList there = sender.agent.new_list("receiver").value();
  const auto request =
      std::make_shared<Request>(sender.agent.plan(Operation::write, {here}, {there}).value());

  CompletionMonitor completions(sender.agent.backend());
  pollfd ended{completions.descriptor().value(), POLLIN, 0};
  Mailbox mailbox(receiver.agent.backend());
  const auto notifications = std::make_shared<NotificationMonitor>(Flag::make().value());
  ASSERT_TRUE(mailbox.subscribe("kv", notifications));
  for (int round = 0; round < 200; ++round) {
    const std::string text = fmt::format("kv{:{}}", round, round % 2 == 0 ? 1 : 9000);
    ASSERT_TRUE(request->post(sender.agent.backend(), text));
    completions.watch(request);
    ASSERT_EQ(::poll(&ended, 1, 60'000), 1);
    ASSERT_TRUE(completions.take().at(0).succeeded);
    ASSERT_EQ(notifications->take(1min).value().at(0).text, text);
  }
  Messages rest;
  mailbox.receive(rest);
  EXPECT_TRUE(rest.empty());
}

}  // namespace
}  // namespace stile::nixl
