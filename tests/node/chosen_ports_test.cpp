// Ports that were chosen for a node never make it the successor of whoever had them.
#include <gmock/gmock.h>

#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

class ChosenPorts : public testing::Test {
 protected:
  [[nodiscard]] Node start(const std::string& ports, const std::string& who,
                           std::size_t lanes = 1) const {
    Node node = must(Node::start({.lanes = std::vector(lanes, any_port_), .ports = ports}));
    must(node.publish("who", who));
    return node;
  }

  /// Two ranks fill a range, and restart. Gives the address that the first one had.
  Address restart_ranks() {
    ranks_.clear();
    for (const char* who : {"first", "second"}) ranks_.push_back(start("21000-21001", who));
    Address old = ranks_.front().address();
    endpoint_ = asker_.connect(old);
    EXPECT_EQ(outcome(endpoint_->ping(Tag{})), Errc::ok);
    ranks_.clear();
    for (const char* who : {"third", "fourth"}) ranks_.push_back(start("21000-21001", who));
    return old;
  }

  [[nodiscard]] Node& rank_at(const Address& address) {
    return ranks_.at(ranks_.front().address() == address ? 0 : 1);
  }

  Errc outcome(const Status& issued) {
    must(issued);
    return next_completion(asker_.completions()).code;
  }

  static LaneConfig on_a_private_host() {
    SocketAddress socket = private_lanes(1).lanes.front().socket;
    socket.port = 0;
    return {.listen = socket.to_string()};
  }

  const LaneConfig any_port_ = on_a_private_host();
  Node asker_ = must(Node::start({}));
  std::vector<Node> ranks_;
  std::optional<Endpoint> endpoint_;
};

TEST_F(ChosenPorts, NoRankAnswersALookupByAnOldAddress) {
  const Address old = restart_ranks();
  EXPECT_THAT(asker_.lookup(old, "who"), FailsWith(Errc::peer_failed, "another node"));
  const Address present = must(asker_.resolve(old.to_string()));
  EXPECT_THAT(asker_.lookup(present, "who"), Succeeds());
}

TEST_F(ChosenPorts, NorAResetUnlessTheNextHandleIsItsOwn) {
  const Address old = restart_ranks();
  EXPECT_EQ(outcome(endpoint_->reset(Tag{})), Errc::peer_failed);

  std::uint64_t counter = 0;
  const Region region =
      must(rank_at(old).register_region(std::as_writable_bytes(std::span(&counter, 1))));
  must(endpoint_->reset());
  EXPECT_EQ(outcome(endpoint_->add(region.handle().at(0), 1, Tag{})), Errc::ok);
}

TEST_F(ChosenPorts, ARangeThatOneNodeFillsIsAsGoodAsFixedPorts) {
  const Address old = start("21000-21001", "old", 2).address();
  const Node restarted = start("21000-21001", "new", 2);
  EXPECT_EQ(must(asker_.lookup(old, "who")), "new");
}

}  // namespace
}  // namespace stile::test
