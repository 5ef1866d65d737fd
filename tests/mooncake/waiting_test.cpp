// Calls that wait for their peer while other calls go on.
#include "mooncake/names.hpp"
#include "rank.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

TEST(MooncakeProbe, AdmitsToASuccessorJustTheCallsThatBeginAfterIt) {
  Rank successor;
  Rank sender;
  const std::uint16_t port = successor.node->address().lanes.front().socket.port;
  ASSERT_TRUE(successor.node->publish(kFixedPortName, std::to_string(port)));
  std::uint64_t predecessor = 1;
  while (tag_of(predecessor) == tag_of(successor.node->incarnation())) ++predecessor;
  successor.name = "127.0.0.1:" + std::to_string(tagged(port, predecessor));
  std::ranges::fill(sender.pool, 'x');

  const auto before_any_contact = sender.begin(successor, 0);
  EXPECT_EQ(sender.write(successor, 0), Errc::peer_restarted);
  const auto after_a_refusal = sender.begin(successor, 0);
  ASSERT_TRUE(sender.engine.probe(successor.name));
  const auto between_probes = sender.begin(successor, 1);
  ASSERT_TRUE(sender.engine.probe(successor.name));

  EXPECT_EQ(code_of(sender.engine.carry(before_any_contact)), Errc::peer_restarted);
  EXPECT_EQ(code_of(sender.engine.carry(after_a_refusal)), Errc::peer_restarted);
  EXPECT_EQ(code_of(sender.engine.carry(between_probes)), Errc::ok);
  EXPECT_TRUE(successor.has(0, 0));
  EXPECT_TRUE(successor.has(1, 'x'));
}

/// With true, every answer tells of another edition, as from a peer that keeps registering.
class MooncakeTable : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t kRows = 3;

  void watch(std::span<std::byte> answer) {
    const std::lock_guard lock(mutex_);
    if (answer.size() == kRows * kTimeBytes) {
      --under_way_;
    } else if (answer.size() > kRows * kRowBytes) {
      most_under_way = std::max(most_under_way.load(), ++under_way_);
    } else if (GetParam()) {
      std::memcpy(answer.data(), &++edition_, kEditionBytes);
    }
  }

  std::atomic<int> most_under_way{0};

 private:
  std::mutex mutex_;
  int under_way_ = 0;
  std::uint64_t edition_ = 0;
};
INSTANTIATE_TEST_SUITE_P(KeepsChanging, MooncakeTable, testing::Bool());

TEST_P(MooncakeTable, IsReadForAllWaitingCallsAtOnce) {
  Rank receiver;
  Rank sender(Directory::open("P2PHANDSHAKE", {}).value(),
              {.after_answer = [this](RegionKey, std::span<std::byte> it) { watch(it); }});
  for (std::size_t row = 1; row < kRows; ++row) ASSERT_TRUE(receiver.engine.allocate(1));
  std::ranges::fill(sender.pool, 'x');
  receiver.fall_silent();
  std::vector<SharedRequest> requests;
  for (std::uint64_t page = 0; page < kPages; ++page)
    requests.push_back(sender.submit(receiver, page, 0s));
  std::vector<std::jthread> probers(3);
  for (std::jthread& each : probers)
    each = std::jthread([&] { EXPECT_TRUE(sender.engine.probe(receiver.name)); });
  receiver.node->clear_faults();
  for (const SharedRequest& each : requests) EXPECT_TRUE(each->wait(kPatience) && !each->error());
  probers.clear();
  EXPECT_EQ(receiver.pool, sender.pool);
  EXPECT_EQ(most_under_way, 1);
}

}  // namespace
}  // namespace stile::mooncake
