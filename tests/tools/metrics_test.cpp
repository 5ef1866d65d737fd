// Live scrapes, over HTTP, of an agent and of an application that embeds a node.
#include "stile/metrics.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <csignal>
#include <future>
#include <numeric>
#include <regex>
#include <set>

#include "lanes/socket.hpp"
#include "support/descriptors.hpp"
#include "support/pair.hpp"
#include "support/paths.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct Scrape {
  explicit Scrape(const std::string& url) {
    const Outcome got = Program("/usr/bin/curl", {"-sSfg", "--noproxy", "*", url}).finish();
    if (got.exit_code != 0) throw std::runtime_error(got.err);
    text = got.out;
    std::istringstream lines(text);
    for (std::string series; lines >> series; lines.ignore(1000, '\n')) {
      if (series.starts_with("stile_")) lines >> values[series];
    }
  }
  explicit Scrape(const MetricsServer& server)
      : Scrape(fmt::format("http://{}/metrics", server.address().to_string())) {}

  double operator[](const std::string& series) const { return values.at("stile_" + series); }

  [[nodiscard]] double sum(std::string_view pattern) const {
    const std::regex expression(fmt::format("stile_{}.*", pattern));
    double total = 0;
    for (const auto& [series, value] : values)
      total += std::regex_match(series, expression) ? value : 0;
    return total;
  }

  [[nodiscard]] Outcome promtool() const {
    const ScratchDirectory directory;
    return Program("/bin/sh",
                   {"-c", R"(promtool check metrics < "$0")", directory.write("scrape", text)})
        .finish();
  }

  std::string text;
  std::map<std::string, double> values;
};

class Metrics : public PairTest {
 protected:
  MetricsServer server = must(MetricsServer::start(origin, "0"));
  Bytes source = block(kBlockBytes, 1);
};

TEST_F(Metrics, CountHandoffsAndPassPromtool) {
  for (int count = 0; count < 10; ++count) hand_off(source, kSlot);
  ASSERT_EQ(flush(), Errc::ok);
  const Scrape scrape(server);
  EXPECT_THAT(scrape.promtool(), ExitedCleanly());
  EXPECT_EQ(scrape["payload_bytes_total"], 10 * kBlockBytes);
  EXPECT_EQ(scrape["operations_total"], 10 * (kBlockBytes / kPieceBytes + 1));
  EXPECT_EQ(scrape.sum("lane_sent_bytes_total"), 10 * kBlockBytes + scrape["reissued_bytes_total"]);
  EXPECT_EQ(scrape["fence_wait_seconds_count"], 10);
  EXPECT_EQ(scrape[R"(fence_wait_seconds_bucket{le="+Inf"})"], 10);
  EXPECT_EQ(scrape.sum(R"(lanes\{.*direction="out")"), 4);
}

TEST_F(Metrics, ShowAStallAsAQueueAndThenAsAFenceThatWaited) {
  use_lanes();
  must(origin.inject(kStallEverything));
  hand_off(source, kSlot);
  await("the fence to be taken", [&] { return counters().fences == 1; });
  const auto taken_by = Clock::now();
  const std::string stalled = MetricsServer::text(origin);
  await("the stall to last", [&] { return Clock::now() > taken_by + 50ms; });
  origin.clear_faults();
  ASSERT_EQ(flush(), Errc::ok);

  EXPECT_THAT(stalled, HasSubstr("\nstile_deepest_queue_operations 33\n"));
  const Scrape scrape(server);
  EXPECT_EQ(scrape["deepest_queue_operations"], 0);
  EXPECT_EQ(scrape[R"(fence_wait_seconds_bucket{le="0.025"})"], 0);
  EXPECT_GE(scrape["fence_wait_seconds_sum"], 0.05);
}

TEST_F(Metrics, TheSumOfWaitsDoesNotFallAsEndpointsClose) {
  std::vector<Endpoint> others;
  for (int count = 0; count < 100; ++count) {
    Endpoint& other = others.emplace_back(origin.connect(target.address()));
    ASSERT_TRUE(other.put(std::span(source).first(8), target.at(kSlot)));
    other.fence();
    ASSERT_TRUE(other.add(target.at(kCounter), 1));
    await("the wait to end", [&] {
      const auto counts = origin.snapshot().fence_waits.counts;
      return std::reduce(counts.begin(), counts.end()) == others.size();
    });
  }
  while (!others.empty()) {
    const double before_s = origin.snapshot().fence_waits.total.count();
    others.pop_back();
    ASSERT_GE(origin.snapshot().fence_waits.total.count(), before_s);
  }
}

TEST_F(Metrics, NameTheCauseOfErrorsOnceAndCountEachOperation) {
  must(origin.inject(kStallEverything));
  must(endpoint.add(target.at(1), 1));
  endpoint.fence();
  must(endpoint.add(target.at(0), 1));
  origin.clear_faults();
  ASSERT_NE(flush(), Errc::ok);
  const Scrape scrape(server);
  EXPECT_EQ(scrape[R"(endpoint_errors_total{code="misaligned"})"], 1);
  EXPECT_EQ(scrape.sum("endpoint_errors_total"), 1);
  EXPECT_EQ(scrape["errors_total"], 2);
  EXPECT_EQ(scrape["failed_endpoints"], 1);
}

TEST_F(Metrics, HaveASeriesForEveryErrorThatCanStick) {
  const Scrape scrape(server);
  for (const char* code : {"bad_key", "out_of_bounds", "misaligned", "access_denied", "peer_failed",
                           "peer_restarted", "origin_failed", "device_failed"})
    EXPECT_EQ(scrape[fmt::format(R"(endpoint_errors_total{{code="{}"}})", code)], 0);
}

TEST_F(Metrics, ShowWhichLaneIsDown) {
  use_lanes();
  must(origin.inject({.action = FaultAction::kill, .lane = 1}));
  await("the lane to be down", [&] { return lane(1).state == LaneState::down; });
  const Scrape scrape(server);
  EXPECT_EQ(scrape[R"(lanes{lane="1",kind="fabric",direction="out",state="down"})"], 1);
  EXPECT_EQ(scrape[R"(lane_changes_total{lane="1",kind="fabric",event="down"})"], 1);
  EXPECT_EQ(scrape.sum(R"(lane_changes_total.*"down")"), 1);
}

TEST_F(Metrics, NeverGoBackWhenAnEndpointCloses) {
  hand_off(source, kSlot);
  ASSERT_EQ(flush(), Errc::ok);
  const Scrape before(server);
  endpoint.close();
  const Scrape after(server);
  EXPECT_EQ(after["endpoints"], 0);
  for (const auto& [series, value] : before.values) {
    if (series.find("_total") == std::string::npos && !series.starts_with("stile_fence")) continue;
    EXPECT_GE(after.values.at(series), value) << series;
  }
}

TEST_F(Metrics, AreAllThatTheAlertsUseAndAllInTheManual) {
  const auto names_in = [](const std::string& text) {
    const std::regex name("stile_[a-z_]+");
    return std::set<std::string>(std::sregex_token_iterator(text.begin(), text.end(), name), {});
  };
  const auto file = [](const char* path) {
    return (std::ostringstream() << std::ifstream(in_source(path)).rdbuf()).str();
  };
  auto exported = names_in(MetricsServer::text(origin));
  const auto alerted = names_in(file("packaging/prometheus/alerts.yml"));
  ASSERT_FALSE(alerted.empty());
  EXPECT_THAT(exported, testing::IsSupersetOf(alerted));
  std::erase_if(exported,
                [](const auto& name) { return name.starts_with("stile_fence_wait_seconds_"); });
  EXPECT_THAT(names_in(file("docs/operations.md")), testing::IsSupersetOf(exported));
}

TEST_F(Metrics, AreOnLoopbackUnlessAskedAndSayWhatIsWrongWithAnAddress) {
  EXPECT_TRUE(server.address().is_loopback());
  EXPECT_THAT(MetricsServer::start(origin, server.address().to_string()),
              FailsWith(Errc::system, "in use"));
  for (const char* bad : {"", "70000", "127.0.0.1", "80,81"}) {
    EXPECT_EQ(code_of(MetricsServer::start(origin, bad)), Errc::invalid_argument) << bad;
  }
}

TEST_F(Metrics, AreServedDespiteClientsThatSayNothing) {
  std::vector<lanes::Socket> mute;
  while (mute.size() < 6) mute.push_back(must(lanes::Socket::dial({}, server.address())));
  EXPECT_EQ(Scrape(server)["endpoints"], 1);
}

/// What the server says to `request`, up to when it hangs up.
std::string exchange(const MetricsServer& server, std::string_view request) {
  const auto client = must(lanes::Socket::dial({}, server.address()));
  await("the request to go",
        [&] { return ::send(client.fd(), request.data(), request.size(), MSG_NOSIGNAL) > 0; });
  std::string reply;
  await("the hang-up", [&] {
    std::array<char, 16384> buffer{};
    const ssize_t count = ::recv(client.fd(), buffer.data(), buffer.size(), 0);
    if (count > 0) reply.append(buffer.data(), count);
    return count == 0 || (count < 0 && errno != EAGAIN);
  });
  return reply;
}

TEST_F(Metrics, AreAllThatTheirServerServes) {
  EXPECT_THAT(exchange(server, "GET /metrics?a=b HTTP/1.0\r\n\r\n"), HasSubstr("\nstile_regions"));
  EXPECT_THAT(exchange(server, "HEAD /metrics HTTP/1.1\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.1 200"), testing::EndsWith("\r\n\r\n")));
  EXPECT_THAT(exchange(server, "GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(exchange(server, "PUT /metrics HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(exchange(server, "\xff\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(Metrics, AreServedToARequestWithBareLineFeedsOrEmptyLinesBeforeIt) {
  for (const char* request : {"GET /metrics HTTP/1.0\n\n", "GET /metrics\nHost: x\n\r\n",
                              "\r\n\r\nGET /metrics HTTP/1.1\r\n\r\n"}) {
    EXPECT_THAT(exchange(server, request), StartsWith("HTTP/1.1 200")) << request;
  }
}

TEST_F(Metrics, GiveAClientTimeToAskHoweverManyComeAfterIt) {
  const auto start = Clock::now();
  std::vector<lanes::Socket> mute;
  while (mute.size() < 32) mute.push_back(must(lanes::Socket::dial({}, server.address())));
  await("the first to be hung up on", [&] {
    char byte = 0;
    return ::recv(mute.front().fd(), &byte, 1, 0) == 0;
  });
  EXPECT_GE(Clock::now() - start, 30ms);
}

TEST_F(Metrics, HangUpOnClientsThatNeverFinishAndAreServedMeanwhile) {
  std::vector<lanes::Socket> slow;
  for (const std::string_view rest : {"Content-Length: 1000000000\r\n\r\n", "Endless: ",
                                      "Transfer-Encoding: chunked\r\n\r\nfffffff\r\n"}) {
    const std::string head = fmt::format("GET /metrics HTTP/1.1\r\nHost: x\r\n{}", rest);
    for (int count = 0; count < 4; ++count) {
      const int fd = slow.emplace_back(must(lanes::Socket::dial({}, server.address()))).fd();
      await("the head to go", [&] {
        return ::send(fd, head.data(), head.size(), MSG_NOSIGNAL) > 0 || errno == EPIPE;
      });
    }
  }
  auto scrape = std::async(std::launch::async, [&] { return Scrape(server)["endpoints"]; });
  EXPECT_NO_THROW(await("each to be hung up on", [&] {
    std::this_thread::sleep_for(50ms);  // The pace of the drip.
    std::erase_if(slow,
                  [](const auto& each) { return ::send(each.fd(), "x", 1, MSG_NOSIGNAL) < 0; });
    return slow.empty();
  }));
  slow.clear();
  EXPECT_EQ(scrape.get(), 1);
}

TEST_F(Metrics, ShowTheLanesOfAPeerThatHasFailedAsDownUntilItIsBack) {
  const auto down = [&] { return Scrape(server).sum(R"(lanes\{.*"out",state="down")"); };
  use_lanes();
  must(origin.inject({.action = FaultAction::kill}));
  must(endpoint.ping(Tag{}));
  ASSERT_EQ(next().code, Errc::peer_failed);
  EXPECT_EQ(down(), 4);
  origin.clear_faults();
  must(endpoint.reset());
  use_lanes();
  EXPECT_NE(lane(kFallbackLane).state, LaneState::down);
}

TEST(MetricsAtScale, HaveTheSameSeriesWith512PeersAsWithNone) {
  constexpr std::size_t kPeers = 512;
  allow_all_descriptors();
  const ScratchDirectory directory;
  RunningAgent agent(agent_in(directory, {"--metrics", "0"}));
  const std::string url = agent.program.read_line().substr(std::strlen("metrics="));
  Node node = must(Node::start({}));
  const auto server = must(MetricsServer::start(node, "0"));
  const Scrape alone(server);

  // Each endpoint is an origin to the agent, and has an address of its own here.
  std::vector<Endpoint> peers;
  while (peers.size() < kPeers) {
    Address address = agent.address;
    address.lanes.push_back(
        {must(SocketAddress::parse(fmt::format("127.0.0.9:{}", peers.size() + 1))), true});
    address.lanes.erase(address.lanes.begin() + kFallbackLane);
    ASSERT_EQ(add_one(node, peers.emplace_back(node.connect(address)), agent.handle.at(0)),
              Errc::ok);
  }
  const Scrape sender(server);
  const Scrape receiver(url);
  EXPECT_EQ(sender["endpoints"], kPeers);
  EXPECT_EQ(receiver["origins"], kPeers);
  EXPECT_EQ(receiver["applied_operations_total"], kPeers);
  EXPECT_EQ(receiver.sum(R"(lanes\{lane="0".*direction="in")"), 1);  // One node.
  EXPECT_GT(receiver.sum("lane_received_bytes_total"), 0);
  EXPECT_LT(alone.values.size(), 177U);
  EXPECT_EQ(sender.values.size(), alone.values.size());
  EXPECT_EQ(receiver.values.size(), alone.values.size());
  EXPECT_THAT(receiver.promtool(), ExitedCleanly());
}

TEST(MetricsServer, LeavesTheApplicationsHandlerOfSigpipeInPlace) {
  const sighandler_t own = [](int) {};
  const sighandler_t before = std::signal(SIGPIPE, own);
  const Node node = must(Node::start({}));
  {
    const auto server = must(MetricsServer::start(node, "0"));
    EXPECT_EQ(Scrape(server)["endpoints"], 0);
    EXPECT_FALSE(MetricsServer::start(node, server.address().to_string()));
  }
  EXPECT_EQ(std::signal(SIGPIPE, before), own);
}

TEST(AgentMetrics, AreSetInItsFileAndEndWithIt) {
  const ScratchDirectory directory;
  const auto file = directory.write("agent.toml", "[agent]\nmetrics = \"127.0.0.7:0\"\n");
  RunningAgent agent(agent_in(directory, {"--config", file}));
  const std::string line = agent.program.read_line();
  ASSERT_THAT(line, StartsWith("metrics=http://127.0.0.7:"));
  EXPECT_EQ(Scrape(line.substr(std::strlen("metrics=")))["regions"], 1);
  agent.program.signal(SIGTERM);
  EXPECT_THAT(agent.program.finish(), ExitedCleanly());
  EXPECT_THAT(run_stile(agent_in(directory, {"--metrics", "192.0.2.1:9"})),
              Complained(1, "cannot serve metrics"));
}

}  // namespace
}  // namespace stile::test
