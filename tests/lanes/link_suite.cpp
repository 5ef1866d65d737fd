#include "lanes/link_suite.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <random>

#include "lanes/link.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"

namespace stile::lanes {
namespace {

using test::kKiB;
using test::kMiB;
using test::must;
using test::pattern;
using Buffer = std::vector<std::byte>;
using Role = Handshake::Role;

/// It runs as a node would run it: only when something that it has asked for has happened.
struct End {
  void run(std::mt19937_64& random) {
    eventfd_t wakes = 0;
    ::eventfd_read(woken.get(), &wakes);
    link->service();
    const auto any_size = [&] { return 1 + random() % (std::size_t{2} << (random() % 17)); };
    for (bool whole = true; whole && !unsent.empty();) {
      const Bytes some = unsent.first(
          std::max(refused_bytes, std::min({unsent.size(), any_size(), longest_write})));
      const std::size_t cut = random() % some.size();
      const std::size_t count = link->write(std::array{some.first(cut), some.subspan(cut)});
      unsent = unsent.subspan(count);
      refused_bytes = some.size() - count;
      whole = refused_bytes == 0;
    }
    for (bool full = reads; full;) {
      const MutableBytes into = MutableBytes(room).first(any_size());
      const std::size_t count = link->read({&into, 1});
      received.insert(received.end(), into.data(), into.data() + count);
      full = count == into.size();
    }
  }

  [[nodiscard]] bool is_live() const { return link && link->failure() == nullptr; }

  [[nodiscard]] pollfd awaited() const {
    if (!is_live()) return {.fd = -1};
    const Interest interest =
        link->interest({.readable = reads, .writable = !unsent.empty() && link->may_write()});
    return {.fd = link->stream().socket().fd(),
            .events = static_cast<short>((interest.readable ? POLLIN : 0) |
                                         (interest.writable ? POLLOUT : 0))};
  }

  [[nodiscard]] CarrierPort::Wake waker() const {
    return [this] { ::eventfd_write(woken.get(), 1); };
  }

  os::File woken{::eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC)};
  Credentials credentials;
  FaultTable faults;
  std::optional<Link> link;
  Bytes unsent;
  std::size_t refused_bytes = 0;  ///< They must be offered again.
  std::size_t longest_write = SIZE_MAX;
  bool reads = true;
  Buffer received;
  Buffer room = Buffer(128 * kKiB);
};

class Ends {
 public:
  explicit Ends(LinkSides sides, bool encrypt = false, bool same_key = true)
      : sides_(std::move(sides)) {
    const ClusterKey key = ClusterKey::generate();
    dialler.credentials.key = same_key ? key : ClusterKey::generate();
    acceptor.credentials.key = key;
    acceptor.credentials.encrypt = encrypt;
    const Socket listener = must(Socket::listen(sides_[1].address));
    begin(dialler, Role::dialler, must(Socket::dial({}, listener.local_address())), sides_[0]);
    tl::expected<Socket, int> accepted;
    test::await("the connection", [&] { return (accepted = listener.accept()).has_value(); });
    begin(acceptor, Role::acceptor, std::move(*accepted), sides_[1]);
  }

  /// A wakeup that is lost makes it fail.
  template <typename Condition>
  void run_until(Condition condition) {
    constexpr int kPatienceMs = std::chrono::milliseconds(test::kPatience).count();
    while (!condition()) {
      if (!step(kPatienceMs)) test::give_up("neither end was woken", __FILE__, __LINE__);
    }
  }

  /// Stopping early only makes a test milder.
  void run_until_quiet() {
    while (step(100)) continue;
  }

  void connect() {
    run_until([&] { return dialler.link->may_read() && acceptor.link->may_write(); });
    for (const End* end : {&dialler, &acceptor})
      EXPECT_EQ(end->link->stream().has_carrier(), sides_[0].port && sides_[1].port);
  }

  End dialler;
  End acceptor;

 private:
  static void begin(End& end, Role role, Socket socket, const LinkSide& side) {
    end.link.emplace(role, std::move(socket), end.credentials, end.faults, Path{});
    if (side.port) end.link->offer(*side.port, side.address, end.waker());
  }

  bool step(int timeout_ms) {
    const auto wake_of = [](const End& end) {
      return pollfd{.fd = end.is_live() ? end.woken.get() : -1, .events = POLLIN};
    };
    std::array waits = {dialler.awaited(), wake_of(dialler), acceptor.awaited(), wake_of(acceptor)};
    if (::poll(waits.data(), waits.size(), timeout_ms) == 0) return false;
    if ((waits[0].revents | waits[1].revents) != 0) dialler.run(random_);
    if ((waits[2].revents | waits[3].revents) != 0) acceptor.run(random_);
    return true;
  }

  LinkSides sides_;
  std::mt19937_64 random_{1};
};

TEST_P(AnyLink, CarriesBytesBothWaysAtOnceHoweverTheyAreCut) {
  const Buffer out = pattern(3 * kMiB, 1);
  const Buffer back = pattern(3 * kMiB, 2);
  for (const bool encrypt : {false, true}) {
    Ends ends(GetParam()(), encrypt);
    ends.dialler.unsent = out;  // Even before the handshake is over.
    ends.acceptor.unsent = back;
    ends.connect();
    ends.run_until([&] {
      return ends.acceptor.received.size() + ends.dialler.received.size() == 2 * out.size();
    });
    EXPECT_TRUE(ends.acceptor.received == out && ends.dialler.received == back);
  }
}

TEST_P(AnyLink, ALoneByteWakesTheOtherEndEveryTime) {
  const Buffer byte(1);
  Ends ends(GetParam()());
  ends.connect();
  for (std::size_t count = 1; count <= 200; ++count) {
    for (const auto& way :
         {std::pair(&ends.dialler, &ends.acceptor), {&ends.acceptor, &ends.dialler}}) {
      const Bytes from = byte;
      ASSERT_EQ(way.first->link->write({&from, 1}), 1U);
      ends.run_until([&] { return way.second->received.size() == count; });
    }
  }
}

TEST_P(AnyLink, AnEndThatDoesNotReadStopsItsWriterAndLosesNothing) {
  const Buffer much = pattern(24 * kMiB, 1);
  for (const std::size_t longest_write : {std::size_t{9000}, SIZE_MAX}) {
    Ends ends(GetParam()());
    ends.acceptor.reads = false;
    ends.dialler.longest_write = longest_write;
    ends.dialler.unsent = much;
    ends.acceptor.unsent = Bytes(much).first(kMiB);
    ends.connect();
    ends.run_until([&] { return ends.dialler.received.size() == kMiB; });
    ends.run_until_quiet();
    ASSERT_GT(ends.dialler.unsent.size(), kMiB);
    test::await("unread bytes", [&] { return ends.acceptor.link->unread_bytes() > 0; });

    const Bytes all = Bytes(much).first(much.size() - ends.dialler.unsent.size() + kMiB);
    ends.dialler.unsent = all.last(kMiB);
    ends.acceptor.reads = true;
    ends.run_until([&] { return ends.acceptor.received.size() == all.size(); });
    EXPECT_TRUE(test::same(ends.acceptor.received, all));
    EXPECT_EQ(ends.acceptor.link->unread_bytes(), 0U);
  }
}

TEST_P(AnyLink, WhatWasWrittenArrivesAheadOfAHangUp) {
  const Buffer out = pattern(2 * kMiB, 1);
  Ends ends(GetParam()());
  ends.connect();
  ends.dialler.unsent = out;
  ends.run_until([&] { return ends.dialler.unsent.empty(); });
  ends.dialler.link.reset();
  ends.run_until([&] { return !ends.acceptor.is_live(); });
  EXPECT_TRUE(ends.acceptor.link->was_hung_up_on());
  EXPECT_TRUE(ends.acceptor.received == out);
}

TEST_P(AnyLink, AnAbortAtAnyStepEndsTheOtherSideAfterNothingButWhatWasWritten) {
  const Buffer out = pattern(2 * kMiB, 1);
  for (int trial = 0; trial < 24; ++trial) {
    Ends ends(GetParam()());
    End& leaver = trial % 2 == 0 ? ends.dialler : ends.acceptor;
    End& stayer = trial % 2 == 0 ? ends.acceptor : ends.dialler;
    leaver.unsent = out;
    ends.run_until(
        [&, steps = 0]() mutable { return steps++ == trial / 2 || leaver.unsent.empty(); });
    leaver.link->stream().socket().abort_on_close(true);
    leaver.link.reset();
    ends.run_until([&] { return !stayer.is_live(); });
    EXPECT_FALSE(stayer.link->damaged());
    EXPECT_TRUE(std::ranges::equal(stayer.received, Bytes(out).first(stayer.received.size())));
  }
}

TEST_P(AnyLink, AStallInTheHandshakeOrAfterItOnlyDelays) {
  const Buffer out = pattern(256 * kKiB, 1);
  for (const FaultDirection direction : {FaultDirection::sent, FaultDirection::received}) {
    for (const std::uint64_t after_bytes : {200, 30'000}) {
      Ends ends(GetParam()());
      ends.acceptor.faults.add(
          {.action = FaultAction::stall, .direction = direction, .after_bytes = after_bytes},
          test::Clock::now());
      ends.dialler.unsent = ends.acceptor.unsent = out;
      const auto arrived = [&] {
        return ends.acceptor.received == out && ends.dialler.received == out;
      };
      ends.run_until_quiet();
      EXPECT_FALSE(arrived());
      ends.acceptor.faults.clear();
      ends.acceptor.waker()();
      ends.run_until(arrived);
    }
  }
}

TEST_P(AnyLink, AWrongKeyGetsNoByteAcross) {
  const Buffer out = pattern(kKiB, 1);
  Ends ends(GetParam()(), false, /*same_key=*/false);
  ends.dialler.unsent = ends.acceptor.unsent = out;
  ends.run_until([&] { return !ends.dialler.is_live() && !ends.acceptor.is_live(); });
  for (const End* end : {&ends.dialler, &ends.acceptor}) {
    EXPECT_EQ(end->link->failure()->code(), Errc::access_denied);
    EXPECT_TRUE(end->received.empty());
  }
}

}  // namespace
}  // namespace stile::lanes
