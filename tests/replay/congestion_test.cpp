// Real processes behind links that are too small (journal/admission-windows.md).
#include <unistd.h>

#include "replay/replay_fixture.hpp"

namespace stile::bench::replay {
namespace {

class CongestionRateTimed : public Replay {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "network namespaces need root";
  }

  json play(std::string_view scene) {
    const Finished finished = bench(fmt::format("scenario {} --json out.json", scene));
    EXPECT_EQ(finished.exit_status, 0) << finished.output;
    json figures = read_json("out.json");
    EXPECT_EQ(figures["wrong"], 0);
    return figures;
  }
};

// The links are slow, so that they are the limit even under a sanitizer.
TEST_F(CongestionRateTimed, FirstContactsAtTwiceALinksPacketsStillFillItAndNoneFails) {
  const json figures = play("overload --ranks 6 --link-packets 500 --capacity 90");
  EXPECT_GE(figures["goodput_share"], 0.75) << figures;
  EXPECT_EQ(figures["failed"], 0) << figures;
}

TEST_F(CongestionRateTimed, SoDoBlocksAtTwiceItsBytes) {
  const json figures = play("overload --limit bytes --link-mbit 100 --ranks 4 --seconds 16");
  EXPECT_GE(figures["goodput_share"], 0.6) << figures;
  EXPECT_EQ(figures["failed"], 0) << figures;
}

// Each sends its waiting handoffs together, so they can beat the capacity.
TEST_F(CongestionRateTimed, ConnectedEndpointsAtTwiceALinksPacketsDoNotCollapseAndNoneFails) {
  const json figures = play("overload --warm --ranks 12 --link-packets 900 --capacity 280");
  EXPECT_GE(figures["goodput_share"], 1.0) << figures;
  EXPECT_EQ(figures["failed"], 0) << figures;
}

TEST_F(CongestionRateTimed, ABusyLinkRecoversFromAPartition) {
  const json figures =
      play("partition --ranks 6 --link-packets 500 --capacity 90 --load 0.7 --seconds 20");
  EXPECT_GT(figures["failed"], 0) << figures;
  EXPECT_EQ(figures["failed_5_s_after"], 0) << figures;
  EXPECT_TRUE(figures["drained_after_s"].is_number()) << figures;
}

TEST_F(CongestionRateTimed, OnlyWorkForTheDeadFailsWhenAQuarterOfTheRanksRestart) {
  const json figures =
      play("restart --ranks 4 --link-packets 500 --capacity 90 --load 0.5 --down 3 --seconds 5");
  EXPECT_GT(figures["failed"], 0) << figures;
  EXPECT_EQ(figures["failed_for_the_living"], 0) << figures;
}

TEST_F(CongestionRateTimed, ShortTransfersBesideBulkSendersAllSucceed) {
  const json figures = play("mix --ranks 4 --link-mbit 200 --seconds 6");
  EXPECT_EQ(figures["failed"], 0) << figures;
  EXPECT_EQ(figures["short_ms"]["n"], 100);
  EXPECT_LE(figures["goodput_share"], 1.01);
}

}  // namespace
}  // namespace stile::bench::replay
