// A node's admission, and one of its endpoints, on a clock that moves only when told.
#pragma once

#include "protocol/admission/turn.hpp"
#include "rigs.hpp"

namespace stile::protocol {

using Of = Admission::Sample::Of;
using State = Applicant::State;

inline constexpr PeerKey kCard{1};

class ANode : public testing::Test {
 protected:
  struct Claim final : Applicant {
    void handle_placed() noexcept override { ++woken; }
    int woken = 0;
  };

  /// The answers of so many peers in turn, each to a question that followed the last.
  void hear(int count, Duration took, int peers = 3, Work work = Work::contact) {
    const Of of = work == Work::train ? Of::bundle : Of::answer;
    for (int at = 0; at < count; ++at)
      admission.observe({of, work, {PeerKey(10 + at % peers), kCard}, kCard, took}, now += took);
  }
  /// The kernels of three peers take so long to connect.
  void meet_a_queue(Duration took = 20ms) {
    for (const PeerKey peer : {PeerKey{10}, PeerKey{11}, PeerKey{12}})
      admission.observe({Of::connect, Work::contact, {peer, kCard}, kCard, took}, now);
  }
  void overload(Work work = Work::contact) {
    hear(1, 1ms);
    meet_a_queue();
    admission.observe_dial(kCard, 1s, 1ms, now);
    hear(4, 150ms, 3, work);
    ASSERT_TRUE(admission.is_limited(work));
  }
  /// So many peers answer messages from behind a long queue that loses packets.
  void jam(int peers = 8) {
    hear(1, 1ms);
    meet_a_queue(150ms);
    for (int lost = 0; lost < 2; ++lost) admission.observe_dial(kCard, 1s, 1ms, now);
    hear(peers, 150ms, peers, Work::message);
  }
  Claim& ask(std::uint64_t peer, PeerKey machine = kCard) {
    admission.ask(claims.emplace_back(), Work::contact, {PeerKey{peer}, machine}, now);
    return claims.back();
  }
  [[nodiscard]] std::ptrdiff_t placed() const {
    return std::ranges::count(claims, State::placed, &Claim::state);
  }
  void set_demand(std::uint8_t each) {
    for (const Work work : {Work::contact, Work::train, Work::message})
      admission.change_demand({work, demand}, {work, each});
    demand = each;
  }
  void SetUp() override { set_demand(100); }
  void TearDown() override {
    for (Claim& claim : claims) admission.leave(claim, now);
  }

  Admission admission;
  Instant now = Instant{} + 1h;
  std::deque<Claim> claims;
  std::uint8_t demand = 0;
};

class AnEndpointOfAnOverloadedNode : public ANode {
 protected:
  struct OwnTurn final : Turn {
    using Turn::Turn;
    void handle_placed() noexcept override {}
    [[nodiscard]] TcpState tcp_state(const OriginChannel& /*channel*/) const override {
      return tcp;
    }

    TcpState tcp;
  };

  /// As a driver does.
  void drive(Duration time) {
    for (const Instant until = now + time; now < until; now += kStep) {
      rig.from.now = rig.to.now = now;
      rig.from.answer_datagrams(peer_lives ? 0b1111 : 0);
      rig.from.keep_watch();
      if (turn.follow(now)) rig.from.send();
      rig.from.origin.handle_timeout(now);
      rig.from.run();
      if (peer_lives) rig.carry();
      if (turn.is_unsettled()) turn.settle(now);
    }
  }
  void send() {
    rig.from.now = rig.to.now = now;
    turn.follow(now);
    rig.from.send();
  }
  /// With no connection, and the only place taken.
  void begin_to_wait() {
    overload();
    ask(1);
    rig.from.origin.disconnect();
    rig.from.run();
    rig.from.add(1);
    send();
  }

  PairRig rig;
  OwnTurn turn{rig.from.origin, admission, {PeerKey{2}, kCard}};
  bool peer_lives = true;
};

}  // namespace stile::protocol
