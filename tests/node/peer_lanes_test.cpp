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

}  // namespace
}  // namespace stile::test
