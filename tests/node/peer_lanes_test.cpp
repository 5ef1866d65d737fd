// Whether a newcomer may answer for a peer at which a write may yet land.
#include "node/peer_lanes.hpp"

#include <gtest/gtest.h>

#include "support/checks.hpp"

namespace stile::test {
namespace {

bool is_taken(std::string_view given, std::string_view told, lanes::Recognition recognition,
              bool outgrown) {
  const Address address = must(Address::parse(given));
  lanes::Answerer newcomer{
      .address = must(Address::parse(told)), .recognition = recognition, .outgrown = outgrown};
  newcomer.key.fill(lanes::PublicKey::value_type{7});
  return node::PeerLanes(address)
      .vet_successor(protocol::LaneId{0}, newcomer, {.may_yet_write = true}, {})
      .has_value();
}

TEST(WriteInDoubt, KeepsOutANodeThatBeganWithThePeersFirstAddressAlone) {
  EXPECT_FALSE(is_taken("10.0.0.2:7000,10.0.1.2:7000", "10.0.0.2:7000,10.0.1.3:7000",
                        lanes::Recognition::advertised, true));
}

TEST(WriteInDoubt, LetsInANodeAtTheOneHostThatWasDialledWhateverItAdvertises) {
  EXPECT_TRUE(is_taken("127.0.0.1:7000,127.0.0.1:7001", "10.0.0.2:7000,10.0.1.2:7001",
                       lanes::Recognition::bound, false));
}

/// The peer hung with a write in doubt, and its third lane has connected and said nothing.
class HungPeer : public testing::Test {
 protected:
  static constexpr auto kWhole = "10.0.0.2:7000,10.0.1.2:7000,10.0.2.2:7000";
  static constexpr Instant kHungAt = Instant() + std::chrono::hours(1);

  /// They all run in one network namespace.
  static lanes::Answerer process(std::uint8_t key, std::string_view address,
                                 const lanes::PortIds& ids) {
    lanes::Answerer it{.address = must(Address::parse(address)),
                       .recognition = lanes::Recognition::advertised,
                       .port_id = ids[0],
                       .port_ids = ids,
                       .host = {.machine = 1, .boot = 1, .network = 1}};
    it.key.fill(lanes::PublicKey::value_type{key});
    return it;
  }
  void SetUp() override {
    peer_.note_met(protocol::LaneId{0}, process(1, kWhole, {11, 13, 15}));
    peer_.note_connected(protocol::LaneId{2}, kHungAt, kHungAt);
  }
  bool takes(const lanes::Answerer& newcomer, Duration after) {
    const node::PeerLanes::Predecessor old{.may_yet_write = true, .silent_since = kHungAt};
    return peer_.vet_successor(protocol::LaneId{0}, newcomer, old, kHungAt + after).has_value();
  }

 private:
  node::PeerLanes peer_{must(Address::parse(kWhole))};
};

TEST_F(HungPeer, HasRestartedOnceAnotherProcessThereHasTwoOfItsSockets) {
  EXPECT_TRUE(takes(process(2, "10.0.0.2:7000,10.0.1.2:7000", {11, 13}), {}));
}

TEST_F(HungPeer, MayHaveGivenUpOneAndStillLive) {
  EXPECT_FALSE(takes(process(2, "10.0.0.2:7000", {11}), std::chrono::seconds(1)));
}

}  // namespace
}  // namespace stile::test
