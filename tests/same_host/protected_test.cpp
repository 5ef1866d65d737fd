// A region of which one page has been protected since it was registered.
#include "same_host/with_movers.hpp"
#include "support/mapping.hpp"

namespace stile::test {
namespace {

struct AProtectedPage : testing::Test {
  AProtectedPage() {
    join_movers(origin, endpoint, region.handle().at(0));
    mapping.protect(3, PROT_NONE);
  }

  void expect_rejection(const Status& issued) const {
    must(issued);
    EXPECT_NE(next_completion(origin.completions()).code, Errc::ok);
    EXPECT_EQ(endpoint.error().value_or(Error(Errc::ok)).code(), Errc::out_of_bounds);
  }

  std::vector<std::byte> local = std::vector<std::byte>(kPieceBytes);
  const Mapping mapping{kPieceBytes / Mapping::page_bytes()};
  Node target = must(Node::start(one_lane()));
  Node origin = must(Node::start(one_lane()));
  const Region region = must(target.register_region(mapping.all()));
  Endpoint endpoint = origin.connect(target.address());
};

TEST_F(AProtectedPage, RefusesAGetAndTheNodesLive) {
  expect_rejection(endpoint.get(local, region.handle().at(0), Tag{}));
}

TEST_F(AProtectedPage, RefusesAPutAndTheNodesLive) {
  expect_rejection(endpoint.put(local, region.handle().at(0), Tag{}));
}

}  // namespace
}  // namespace stile::test
