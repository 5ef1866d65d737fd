#include <gtest/gtest.h>

#include "stile/stile.h"

namespace {

TEST(RdmaLanes, AreInTheSnapshotsOfTheCApi) {
  stile_config* config = nullptr;
  ASSERT_EQ(stile_config_parse("insecure = true\n[[lane]]\nlisten = '%a0:0'\nrdma = "
                               "'auto'\n[[lane]]\nlisten = '127.0.0.1:0'",
                               nullptr, &config),
            STILE_OK);
  stile_node* node = nullptr;
  ASSERT_EQ(stile_node_start(config, &node), STILE_OK);
  stile_snapshot* snapshot = nullptr;
  ASSERT_EQ(stile_node_snapshot(node, &snapshot), STILE_OK);
  EXPECT_STREQ(snapshot->ports[0].rdma->device, "rxe_a0:1");
  EXPECT_STREQ(snapshot->ports[0].rdma->fault, "");
  EXPECT_EQ(snapshot->ports[1].rdma, nullptr);
  stile_snapshot_free(snapshot);
  stile_node_free(node);
  stile_config_free(config);
}

}  // namespace
