// The control socket against clients that are not the stile command.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <csignal>
#include <deque>
#include <future>
#include <latch>

#include "control/socket.hpp"
#include "stile/control.hpp"
#include "support/checks.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using std::filesystem::perms;
using testing::HasSubstr;

/// Sends `bytes`, or as many as the server takes. Empty if it cannot connect.
os::File connect_and_send(const std::filesystem::path& path, std::string_view bytes) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  os::File socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return os::File();
  }
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  return socket;
}

bool hung_up_on(const os::File& socket) {
  char byte = 0;
  return socket && ::recv(socket.get(), &byte, 1, 0) <= 0;
}

class ControlSocket : public testing::Test {
 protected:
  ScratchDirectory directory;
  std::filesystem::path path = directory / "control";
  Node node = Node::start({}).value();
  std::atomic<int> changes = 0;
  std::optional<ControlServer> server =
      ControlServer::start(node, path, [this](auto) { ++changes; }).value();
  ControlClient client{path};
};

TEST_F(ControlSocket, IsForItsUserAloneAndGoesWithItsServer) {
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  const auto stuck = connect_and_send(path, "{");
  server.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(ControlSocket, RefusesAnotherUserEvenIfTheFileLetsThemIn) {
  constexpr uid_t kNobody = 65534;
  std::filesystem::permissions(directory.path(), perms::all);
  std::filesystem::permissions(path, perms::all);
  // The bare system call changes this thread alone, and leaves the server as it was.
  if (::geteuid() != 0 || ::syscall(SYS_setresuid, -1, kNobody, -1) != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  const auto stranger = connect_and_send(path, "{\"clear_faults\":{}}\n");
  ASSERT_EQ(::syscall(SYS_setresuid, -1, 0, -1), 0);
  EXPECT_TRUE(hung_up_on(stranger));
  EXPECT_EQ(changes, 0);
  EXPECT_THAT(client.clear_faults(), Succeeds());
  EXPECT_EQ(changes, 1);
}

TEST_F(ControlSocket, OfAnotherUserIsNotBelievedUnderOurOwnDefaultName) {
  constexpr uid_t kNobody = 65534;
  std::filesystem::permissions(directory.path(), perms::all);
  if (::geteuid() != 0 || ::syscall(SYS_setresuid, -1, kNobody, -1) != 0) {
    GTEST_SKIP() << "only root can act as another user";
  }
  const auto squatter = ControlServer::start(node, directory / "stile-0.control");
  const auto its_own = ControlServer::start(node, directory / "stile-65534.control");
  ASSERT_EQ(::syscall(SYS_setresuid, -1, 0, -1), 0);
  ASSERT_TRUE(squatter && its_own);
  const Status cleared = ControlClient(directory / "stile-0.control").clear_faults();
  ASSERT_FALSE(cleared);
  EXPECT_EQ(cleared.error().code(), Errc::access_denied);
  EXPECT_THAT(ControlClient(directory / "stile-65534.control").clear_faults(), Succeeds());
}

TEST_F(ControlSocket, AnswersNonsenseWithAnErrorAndChangesNothing) {
  const std::string deep = std::string(2000, '[') + std::string(2000, ']');
  for (const std::string& request : std::initializer_list<std::string>{
           "", "status", "\xff\xfe", "null", "[]", "{}", deep, R"({"reboot":{}})",
           R"({"status":{},"clear_faults":{}})", R"({"inject":7})", R"({"inject":{}})",
           R"({"inject":{"action":"melt"}})", R"({"inject":{"action":)" + deep + "}}",
           R"({"inject":{"action":"kill","lain":1}})", R"({"inject":{"action":"kill","lane":-1}})",
           R"({"inject":{"action":"kill","lane":4294967296}})",
           R"({"inject":{"action":"kill","peer":"x"}})", R"({"inject":{"action":"kill","peer":1}})",
           R"({"inject":{"action":"kill","duration_us":18446744073709551615}})"}) {
    EXPECT_THAT(control::ask(path, request).value(), HasSubstr("invalid_argument")) << request;
  }
  EXPECT_EQ(changes, 0);
}

TEST_F(ControlSocket, HangsUpOnARequestThatNeverEnds) {
  EXPECT_TRUE(hung_up_on(connect_and_send(path, std::string(4 << 20, '['))));
  EXPECT_THAT(client.status(), Succeeds());
}

TEST_F(ControlSocket, SurvivesClientsThatLeaveBeforeTheirReply) {
  for (int round = 0; round < 100; ++round) connect_and_send(path, "{\"status\":{}}\n");
  EXPECT_THAT(client.status(), Succeeds());
}

// Three large replies must be made within the last client's time limit.
using ControlSocketTimed = ControlSocket;

TEST_F(ControlSocketTimed, AnswersWhileOtherClientsAreStuck) {
  // Enough that a reply does not fit a socket's buffer.
  std::deque<Endpoint> endpoints;
  for (int count = 0; count < 1000; ++count) endpoints.push_back(node.connect(node.address()));
  const std::size_t reply_bytes = client.status().value().size();
  ASSERT_GT(reply_bytes, 400'000U);

  std::vector<os::File> stuck;
  for (std::size_t count = 0; count < 3 * control::kMaxClients; ++count) {
    stuck.push_back(connect_and_send(path, count % 24 == 23 ? "{\"status\":{}}\n" : "{\"sta"));
  }
  EXPECT_EQ(client.status().value().size(), reply_bytes);
}

TEST_F(ControlSocket, HangsUpOnASilentClientInTheEnd) {
  EXPECT_TRUE(hung_up_on(connect_and_send(path, "")));
}

TEST_F(ControlSocket, NeverReplacesWhatIsNotALeftover) {
  EXPECT_THAT(ControlServer::start(node, path), FailsWith(Errc::system, "in use"));
  EXPECT_THAT(ControlServer::start(node, directory.write("notes", "keep")),
              FailsWith(Errc::invalid_argument, "not a socket"));
  EXPECT_THAT(ControlServer::start(node, directory / std::string(120, 'x')),
              FailsWith(Errc::invalid_argument, "107 bytes"));
  EXPECT_THAT(ControlServer::start(node, ""), FailsWith(Errc::invalid_argument, "107 bytes"));
  EXPECT_EQ(directory.read("notes"), "keep");
  EXPECT_THAT(client.status(), Succeeds());
}

TEST_F(ControlSocket, GoesToOneOfTwoServersThatStartTogether) {
  server.reset();
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  for (int round = 0; round < 1000; ++round) {
    // What a killed server leaves.
    ASSERT_EQ(::bind(os::File(::socket(AF_UNIX, SOCK_STREAM, 0)).get(),
                     reinterpret_cast<sockaddr*>(&address), sizeof address),
              0);
    std::latch both(2);
    const auto start = [&] {
      both.arrive_and_wait();
      return ControlServer::start(node, path);
    };
    auto starting = std::async(std::launch::async, start);
    const auto one = start();
    const auto other = starting.get();
    ASSERT_NE(one.has_value(), other.has_value()) << "in round " << round;
    ASSERT_THAT(client.clear_faults(), Succeeds());
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

TEST(ControlClient, GivesUpThoughSignalsKeepInterruptingIt) {
  const ScratchDirectory directory;
  const RunningAgent agent(agent_in(directory));
  agent.program.stop();
  const sighandler_t before = std::signal(SIGUSR1, [](int) {});
  std::atomic<bool> answered = false;
  Result<std::string> status;
  std::thread asking([&] {
    status = ControlClient(directory / "control").status();
    answered = true;
  });
  EXPECT_NO_THROW(await("it to give up", [&] {
    ::pthread_kill(asking.native_handle(), SIGUSR1);
    return answered.load();
  }));
  asking.join();
  std::signal(SIGUSR1, before);
  EXPECT_THAT(status, FailsWith(Errc::system, "timed out"));
}

TEST(ControlClient, ThatGaveUpLeavesNoFaultToStrikeLater) {
  const ScratchDirectory directory;
  const RunningAgent agent(agent_in(directory));
  const ControlClient client(directory / "control");
  agent.program.stop();
  EXPECT_THAT(client.inject({.action = FaultAction::kill}), FailsWith(Errc::system, "may have"));
  agent.program.signal(SIGCONT);
  ASSERT_THAT(client.status(), Succeeds());  // Its turn comes after the fault's.
  Node node = Node::start({}).value();
  Endpoint endpoint = node.connect(agent.address);
  EXPECT_EQ(add_one(node, endpoint, agent.handle.at(0)), Errc::ok);
}

TEST(ControlClient, GivesUpOnANodeThatDoesNotAnswer) {
  const ScratchDirectory directory;
  const RunningAgent agent(agent_in(directory));
  agent.program.stop();
  EXPECT_THAT(run_stile({"status", "-s", directory / "control"}), Complained(1, "timed out"));
}

}  // namespace
}  // namespace stile::test
