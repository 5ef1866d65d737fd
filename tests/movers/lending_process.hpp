// A process that has the listener's end of a mover, and lends its memory as it is told.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "movers/mover.hpp"
#include "os/file.hpp"
#include "support/forked_child.hpp"

namespace stile::movers {

class LendingProcess {
 public:
  static constexpr std::size_t kBytes = 4 << 20;
  static constexpr std::byte kScribble{0xff};

  /// What its memory holds until it is scribbled on. It is never zero.
  static std::byte byte_at(std::size_t offset) { return std::byte(1 + offset * 31 % 251); }

  using Make = std::function<std::unique_ptr<Mover>(MutableBytes memory)>;

  /// Its memory is its own, unless it is given kBytes that are shared.
  explicit LendingProcess(const Make& make, MutableBytes shared = {})
      : sockets_(make_sockets()), child_([&] { serve(make, shared); }), pid_(ask({}).pid) {}
  LendingProcess(const LendingProcess&) = delete;
  LendingProcess& operator=(const LendingProcess&) = delete;
  ~LendingProcess() {
    if (helper_ > 0) ::kill(helper_, SIGKILL);
  }

  [[nodiscard]] pid_t pid() const { return pid_; }

  /// Carries messages until both are open, and neither has any.
  void join(Mover& mover) {
    test::await("the movers join", [&] {
      const bool was_open = mover.stage() == Mover::Stage::open;
      Packet packet{.order = Order::hear};
      packet.set_message(mover.take_message());
      const Packet answer = ask(packet);
      EXPECT_TRUE(answer.message().empty() || mover.handle_message(answer.message()));
      return was_open && packet.message().empty() && answer.message().empty();
    });
  }
  [[nodiscard]] Reference lend(std::size_t offset, std::size_t size_bytes, Stride stride = {}) {
    return ask({.order = Order::lend, .size_bytes = size_bytes, .reference = {offset, 0, stride}})
        .reference;
  }
  /// Its mover closes, and then it makes other use of its memory. It does not wait for that.
  void begin_to_close() { send(0, {.order = Order::close}); }
  void close() { ask({.order = Order::close}); }
  /// It forks a child that does nothing, and outlives it.
  void start_a_helper() { helper_ = ask({.order = Order::fork}).pid; }
  /// Returns once it is another program, which has stopped itself.
  void exec() {
    send(0, {.order = Order::exec});
    signal(0);
  }
  /// Returns once it has stopped, or died.
  void signal(int number) const {
    ::kill(pid_, number);
    siginfo_t state{};
    ::waitid(P_PID, pid_, &state, WSTOPPED | WEXITED | WNOWAIT);
  }

 private:
  enum class Order : std::uint8_t { none, hear, lend, close, fork, exec };
  struct Packet {
    Order order{};
    pid_t pid = 0;
    std::size_t size_bytes = 0;
    Reference reference{};
    std::array<std::byte, 1024> bytes{};

    [[nodiscard]] Bytes message() const { return Bytes(bytes).first(size_bytes); }
    void set_message(Bytes message) {
      size_bytes = message.size();
      std::ranges::copy(message, bytes.begin());
    }
  };

  static std::array<os::File, 2> make_sockets() {
    std::array<int, 2> ends{-1, -1};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
    return {os::File(ends[0]), os::File(ends[1])};
  }
  void send(std::size_t end, const Packet& packet) const {
    EXPECT_GT(::send(sockets_.at(end).get(), &packet, sizeof packet, MSG_NOSIGNAL), 0);
  }
  [[nodiscard]] Packet receive(std::size_t end) const {
    Packet packet;
    EXPECT_GT(::recv(sockets_.at(end).get(), &packet, sizeof packet, 0), 0);
    return packet;
  }
  Packet ask(const Packet& packet) {
    send(0, packet);
    return receive(0);
  }

  /// Returns once that has left fork().
  static pid_t fork_a_helper() {
    const pid_t helper = ::fork();
    if (helper == 0) {
      ::raise(SIGSTOP);
      ::_exit(0);
    }
    ::waitpid(helper, nullptr, WUNTRACED);
    return helper;
  }

  [[noreturn]] void serve(const Make& make, MutableBytes shared) const {
    std::vector<std::byte> own(kBytes);
    const MutableBytes memory = shared.empty() ? own : shared;
    for (std::size_t at = 0; at < kBytes; ++at) memory[at] = byte_at(at);
    const std::unique_ptr<Mover> made = make(memory);
    Mover& mover = *made;
    for (;;) {
      Packet packet = receive(1);
      packet.pid = ::getpid();
      if (packet.order == Order::hear) {
        const bool is_sound = packet.message().empty() || mover.handle_message(packet.message());
        packet.set_message(is_sound ? mover.take_message() : Bytes());
      } else if (packet.order == Order::lend) {
        const Place source{&memory[packet.reference.address], packet.size_bytes,
                           packet.reference.stride};
        packet.reference = mover.lend(source).value_or(Reference());
      } else if (packet.order == Order::close) {
        for (mover.close(); mover.stage() != Mover::Stage::closed;) std::ignore = mover.poll({});
        std::ranges::fill(memory, kScribble);
      } else if (packet.order == Order::fork) {
        packet.pid = fork_a_helper();
      } else if (packet.order == Order::exec) {
        ::execl("/bin/sh", "sh", "-c", "kill -STOP $$", nullptr);
      }
      send(1, packet);
    }
  }

  std::array<os::File, 2> sockets_;
  test::ForkedChild child_;
  pid_t pid_;
  pid_t helper_ = 0;
};

}  // namespace stile::movers
