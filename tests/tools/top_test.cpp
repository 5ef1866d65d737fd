// `stile top`, into a pipe and on a pseudo-terminal.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <csignal>
#include <regex>

#include "stile/control.hpp"
#include "support/checks.hpp"
#include "support/running_agent.hpp"

namespace stile::test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

/// The far side of a terminal that `stile top` runs on.
class Screen {
 public:
  Screen(const std::string& socket, unsigned short rows, unsigned short columns)
      : terminal_(::posix_openpt(O_RDWR | O_NOCTTY | O_NONBLOCK | O_CLOEXEC)) {
    std::array<char, 64> name{};
    ::unlockpt(terminal_.get());
    ::ptsname_r(terminal_.get(), name.data(), name.size());
    resize(rows, columns);
    top.emplace("/bin/sh",
                Arguments{"-c", R"(TERM=xterm exec "$0" top -i 20ms -s "$1" <"$2" >"$2")",
                          stile_command(), socket, name.data()});
  }

  void resize(unsigned short rows, unsigned short columns) const {
    const winsize size{.ws_row = rows, .ws_col = columns};
    ::ioctl(terminal_.get(), TIOCSWINSZ, &size);
  }

  std::string read_through(std::string_view end) {
    await(end, [&] {
      std::array<char, 4096> buffer{};
      const ssize_t count = ::read(terminal_.get(), buffer.data(), buffer.size());
      if (count > 0) unread_.append(buffer.data(), count);
      return unread_.find(end) != std::string::npos;
    });
    std::string text = unread_.substr(0, unread_.find(end));
    unread_.erase(0, text.size() + end.size());
    return text;
  }

  /// The rows of the next frame that is drawn whole.
  std::vector<std::string> frame() {
    read_through("\x1b[H");
    std::istringstream text(
        std::regex_replace(read_through("\x1b[H"), std::regex("\x1b\\[2K|\r"), "") + '\n');
    std::vector<std::string> rows;
    for (std::string row; std::getline(text, row);) rows.push_back(row);
    return rows;
  }

  void press(char key) const { std::ignore = ::write(terminal_.get(), &key, 1); }
  [[nodiscard]] bool echoes() const {
    termios modes{};
    ::tcgetattr(terminal_.get(), &modes);
    return (modes.c_lflag & ECHO) != 0;
  }

  std::optional<Program> top;

 private:
  os::File terminal_;
  std::string unread_;
};

class Top : public testing::Test {
 protected:
  std::string frame_of(std::string_view socket) {
    return run_stile({"top", "-n", "1", "-i", "50ms", "-s", directory / socket}).out;
  }

  /// One has failed, and it is not the first.
  void connect_512_peers() {
    while (peers.size() < 512) peers.push_back(node.connect(agent->address));
    ASSERT_EQ(add_one(node, peers[300], agent->handle.at(1)), Errc::misaligned);
  }

  ScratchDirectory directory;
  std::optional<RunningAgent> agent{agent_in(directory)};
  Node node = must(Node::start({}));
  ControlServer server = must(ControlServer::start(node, directory / "application"));
  std::vector<Endpoint> peers;
};

TEST_F(Top, ShowsRatesAndLanesAtBothEnds) {
  must(node.inject({.action = FaultAction::kill, .lane = 1}));
  const std::jthread sender([&](const std::stop_token& stop) {
    const std::vector<std::byte> block(1 << 20);
    Endpoint endpoint = node.connect(agent->address);
    while (!stop.stop_requested()) {
      must(endpoint.put(block, agent->handle.at(64)));
      endpoint.fence();
      ASSERT_EQ(add_one(node, endpoint, agent->handle.at(0)), Errc::ok);
    }
  });
  await("the sender's frame", [&] {
    return testing::Value(
        frame_of("application"),
        AllOf(ContainsRegex("out/s  bytes [0-9.]+[MG]"), ContainsRegex("wait p50 <[0-9.]+[mu]s"),
              ContainsRegex("to +127.0.0.1:[0-9]+ .* up/[0-9]+ +[0-9.]+[MG] +(down|conn)/[0-9]+ +0 "
                            ".*lane 1: ")));
  });
  await("the agent's frame", [&] {
    return testing::Value(frame_of("control"),
                          AllOf(ContainsRegex("in/s   bytes [0-9.]+[MG]"),
                                ContainsRegex("from 127.0.0.1:[0-9]+ .* up/[0-9]+ +[0-9.]+[MG]")));
  });
}

TEST_F(Top, ShowsRatesAndNotTotals) {
  const std::vector<std::byte> block(1 << 20);
  Endpoint endpoint = node.connect(agent->address);
  must(endpoint.put(block, agent->handle.at(64)));
  ASSERT_EQ(add_one(node, endpoint, agent->handle.at(0)), Errc::ok);
  EXPECT_THAT(frame_of("application"),
              AllOf(HasSubstr("out/s  bytes 0 "), Not(ContainsRegex("[0-9][kMG]"))));
}

TEST_F(Top, ShowsUnreadNotificationsAndTheEndpointThatTheyHold) {
  const std::vector<std::byte> longest(kMaxNotificationBytes);
  Endpoint endpoint = node.connect(node.address());
  for (int count = 0; count < 3000; ++count) must(endpoint.notify(longest));
  await("a hold", [&] { return node.snapshot().endpoints.at(0).held == Held::by_target; });
  EXPECT_THAT(frame_of("application"),
              AllOf(HasSubstr("notifications " + std::to_string(node.notifications().size())),
                    ContainsRegex("\nto .*notifications unread")));
}

TEST_F(Top, PrintsEveryPeerAndNoEscapesIntoAPipe) {
  connect_512_peers();
  const std::string frame = frame_of("application");
  const std::regex row("\nto ");
  EXPECT_EQ(std::distance(std::sregex_iterator(frame.begin(), frame.end(), row), {}), 512);
  EXPECT_THAT(frame, Not(HasSubstr("\x1b")));
}

TEST_F(Top, FitsAnyTerminalAndPutsTroubleFirst) {
  connect_512_peers();
  Screen screen(directory / "application", 24, 80);
  const auto usual = screen.frame();
  ASSERT_EQ(usual.size(), 24U);
  EXPECT_THAT(usual[12], HasSubstr("misaligned"));
  EXPECT_EQ(usual[23], "... and 501 more");

  for (const auto& [rows, columns] :
       {std::pair<std::uint16_t, std::uint16_t>{10, 50}, {6, 20}, {1, 1}}) {
    screen.resize(rows, columns);
    await("a frame that fits", [&, rows = rows, columns = columns] {
      const auto frame = screen.frame();
      return frame.size() == rows &&
             std::ranges::all_of(frame, [&](const auto& row) { return row.size() <= columns; });
    });
  }
}

TEST_F(Top, PutsTheTerminalBackHoweverItEnds) {
  for (const int signal : {0, SIGINT, SIGTERM}) {
    Screen screen(directory / "control", 24, 80);
    screen.frame();
    EXPECT_FALSE(screen.echoes());
    signal == 0 ? screen.press('q') : screen.top->signal(signal);
    screen.read_through("\x1b[?25h\x1b[?1049l");
    EXPECT_THAT(screen.top->finish(), ExitedCleanly());
    EXPECT_TRUE(screen.echoes());
  }
}

TEST_F(Top, FollowsAnAgentThroughARestart) {
  ASSERT_EQ(add_one(node, peers.emplace_back(node.connect(agent->address)), agent->handle.at(0)),
            Errc::ok);
  Program top(stile_command(), {"top", "-i", "20ms", "-s", directory / "control"});
  const auto read_until = [&](const std::string& words) {
    std::string text;
    await(words, [&] { return (text += top.read_line()).find(words) != std::string::npos; });
    return text;
  };
  read_until("origins 1");
  agent.reset();
  read_until("waiting for the node");
  agent.emplace(agent_in(directory));
  read_until("origins 0");
  EXPECT_THAT(read_until("fences/s"), HasSubstr("in/s   bytes 0      operations 0 "));
}

TEST_F(Top, SeesARestartThatFallsBetweenTwoFrames) {
  Program top(stile_command(), {"top", "-i", "1s", "-s", directory / "control"});
  await("a frame", [&] { return top.read_line().starts_with("PEER"); });
  top.stop();
  agent.emplace(agent_in(directory));
  top.signal(SIGCONT);
  // The second, if it was stopped in the middle of a sample.
  await("the news", [&] {
    const std::string line = top.read_line();
    return line == "the node has restarted" || line == "the node is back";
  });
}

TEST_F(Top, IsToldWhatIsWrong) {
  EXPECT_THAT(run_stile({"top", "-s", directory / "nobody"}), Complained(1, "cannot reach a node"));
  EXPECT_THAT(run_stile({"top", "-i", "0s"}), Complained(2, "--interval"));
  EXPECT_THAT(run_stile({"top", "-n", "0"}), Complained(2, "--count"));
}

}  // namespace
}  // namespace stile::test
