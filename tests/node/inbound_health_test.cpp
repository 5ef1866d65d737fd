#include "node/inbound/inbound_health.hpp"

#include <gmock/gmock.h>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

TEST(AnInboundLaneThatIsDown, IsNotShownSoForEverOnceItsOriginIsQuiet) {
  LaneNews news;
  InboundHealth health(news, std::vector<ports::Port>(2), SocketAddress());
  const Instant heard_at = Instant() + 1h;
  health.note_broken(1, "reset");
  health.note_received(0, 64, heard_at);
  const auto shown = [&](Duration later) {
    OriginSnapshot snapshot;
    health.describe(snapshot, heard_at + later);
    return snapshot.lanes[1].state;
  };
  EXPECT_EQ(shown(2min), LaneState::down);
  EXPECT_EQ(shown(3min), LaneState::idle);
}

}  // namespace
}  // namespace stile::node
