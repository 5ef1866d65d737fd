// RDMA on a machine that may have none. tests/rdma has the rest.
#include <gmock/gmock.h>

#include "stile/stile.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

Result<Node> start(const std::string& device) {
  return Node::start(
      Config::parse("[[lane]]\nlisten = '127.0.0.9:0'\nrdma = '" + device + "'").value());
}

TEST(Rdma, ALaneThatAsksForItAndHasNoDeviceKeepsTheNodeFromStarting) {
  EXPECT_THAT(start("auto"), FailsWith(Errc::not_found, "no RDMA device"));
}

TEST(Rdma, AMalformedDeviceIsRefusedWithAnExample) {
  for (const char* device : {":1", "mlx5_0:", "mlx5_0:0", "mlx5_0:256"})
    EXPECT_THAT(start(device), FailsWith(Errc::invalid_argument, "\"mlx5_0:1\"")) << device;
}

TEST(Rdma, AMalformedOptionIsRefusedWithThoseThatThereAre) {
  for (const char* device :
       {"auto,", "auto,7", "auto,tc=256", "auto,tc=1,sl=16", "mlx5_0:1,pkey=1"})
    EXPECT_THAT(start(device), FailsWith(Errc::invalid_argument, "sl=0 to 15")) << device;
  EXPECT_THAT(start("auto,tc=106,sl=3"), FailsWith(Errc::not_found, "no RDMA device"));
}

TEST(Rdma, DirectIsRefusedWithEncryptionAndOnAWildcard) {
  Config config{.lanes = {{.listen = "127.0.0.9:0", .rdma = "auto,direct"}},
                .key = ClusterKey::generate()};
  EXPECT_THAT(Node::start(config), FailsWith(Errc::not_found, "no RDMA device"));
  config.encrypt = true;
  EXPECT_THAT(Node::start(config), FailsWith(Errc::invalid_argument, "cannot be encrypted"));
  config.encrypt = false;
  config.lanes[0] = {.listen = "0.0.0.0:0", .advertise = "127.0.0.9:0", .rdma = "auto,direct"};
  EXPECT_THAT(Node::start(config), FailsWith(Errc::invalid_argument, "not a wildcard"));
}

TEST(Rdma, AFallbackIsNeverDirect) {
  Config config;
  config.lanes.back().rdma = "auto,direct";
  EXPECT_FALSE(Node::start(config).value().snapshot().ports.back().rdma);
}

TEST(Rdma, AnExposureNeedsMemoryButNoCardAndMayOutliveItsNode) {
  std::vector<std::byte> memory(4096);
  Exposure exposure;
  Node node = Node::start({}).value();
  EXPECT_THAT(node.expose({}, true), FailsWith(Errc::invalid_argument, "one byte"));
  exposure = node.expose(memory, true).value();
}

}  // namespace
}  // namespace stile::test
