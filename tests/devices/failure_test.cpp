// Devices that are slow, hang or fail, and pools that run out.
#include <future>

#include "scene.hpp"

namespace stile::test {
namespace {

using stand_in::Health;

/// Where the memory of the device that is to be broken is.
enum class Role : std::uint8_t { put_source, put_target, get_source, get_destination };

class BrokenDevice : public Scene, public testing::WithParamInterface<Role> {
 protected:
  ~BrokenDevice() override { broken.set_health(Health::sound); }

  void issue(Endpoint& endpoint) {
    must(is_put ? endpoint.put(here, there_at, Tag{}) : endpoint.get(here, there_at, Tag{}));
  }
  void issue_with_add() {
    issue(peer);
    peer.fence();
    if (!peer.add(counter_at, 1, Tag{})) must(peer.flush({}));
  }
  void expect_sound_device_works(Endpoint& endpoint) {
    const Bytes to = allocate(kBlockBytes);
    EXPECT_EQ(finish(endpoint.put(block(kBlockBytes, 9), start_of(to), Tag{})), Errc::ok);
    EXPECT_TRUE(holds(to, 9));
  }
  /// A copy from the broken device lands nowhere. One to it may, so only a new endpoint goes on.
  void expect_a_reset_to_tell_the_truth() {
    const bool may_land = is_put != is_here;
    EXPECT_EQ(finish(peer.reset(Tag{})), may_land ? Errc::device_failed : Errc::ok);
    Endpoint other = origin.connect(target.address());
    expect_sound_device_works(may_land ? other : peer);
  }

  Heap broken;
  const bool is_put = GetParam() == Role::put_source || GetParam() == Role::put_target;
  const bool is_here = GetParam() == Role::put_source || GetParam() == Role::get_destination;
  const Bytes here = (is_here ? broken : *this).allocate(kBlockBytes);
  const RemoteAddress there_at = start_of((is_here ? *this : broken).allocate(kBlockBytes));
};

INSTANTIATE_TEST_SUITE_P(
    , BrokenDevice,
    testing::Values(Role::put_source, Role::put_target, Role::get_source, Role::get_destination),
    [](const auto& each) {
      return (std::array{"PutSource", "PutTarget", "GetSource", "GetDestination"}).at(each.index);
    });

TEST_P(BrokenDevice, OneThatFailsStopsWhatIsFencedBehindItUntilAReset) {
  broken.stall_with([&] { issue_with_add(); });
  broken.set_health(Health::failed);
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_NE(next(), Errc::ok);
  const Error stuck = peer.error().value();
  EXPECT_EQ(stuck.code(), Errc::device_failed);
  EXPECT_THAT(std::string(stuck.message()),
              testing::HasSubstr(is_here ? "ILLEGAL_ADDRESS" : "peer"));

  expect_a_reset_to_tell_the_truth();
  EXPECT_EQ(count(), 0);
}

TEST_P(BrokenDevice, WithSoftRefusalsItsOperationsFailAlone) {
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  broken.stall_with([&] { issue(soft); });
  broken.set_health(Health::failed);
  for (int round = 0; round < 2; ++round) {
    if (round > 0) issue(soft);
    const Completion completion = next_completion(origin.completions());
    EXPECT_EQ(completion.code, Errc::device_failed);
    EXPECT_EQ(static_cast<Errc>(completion.value), Errc::device_failed);
    expect_sound_device_works(soft);
  }
}

TEST_P(BrokenDevice, OneThatHangsIsGivenUpAndUsedAgainOnceItHasCaughtUp) {
  broken.stall_with([&] { issue_with_add(); });
  broken.set_health(Health::blocking);
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_NE(next(), Errc::ok);
  expect_a_reset_to_tell_the_truth();
  EXPECT_EQ(count(), 0);

  broken.set_health(Health::sound);
  await("the device works again", [&] {
    if (finish(peer.reset(Tag{})) != Errc::ok) return false;
    issue(peer);
    return next() == Errc::ok;
  });
}

TEST_P(BrokenDevice, AResetCompletesOnlyOnceTheDeviceHasLetGo) {
  broken.stall_with([&] { issue(peer); });
  must(peer.reset(Tag{1}));
  if (!is_here) {
    EXPECT_EQ(next(), Errc::cancelled);
  }
  EXPECT_FALSE(origin.completions().wait(50ms));
  broken.set_health(Health::sound);
  Completion completion;
  while (completion.tag != 1) completion = next_completion(origin.completions());
  EXPECT_EQ(completion.code, Errc::ok);
}

TEST_P(BrokenDevice, NodesStopThoughItHangs) {
  broken.stall_with([&] { issue(peer); });
  const CompletionQueue completions = origin.completions();
  origin = must(Node::start({}));
  target = must(Node::start({}));
  EXPECT_NE(next_completion(completions).code, Errc::ok);
  EXPECT_EQ(code_of(regions.back().revoke()), is_here ? Errc::ok : Errc::device_failed);
}

using SlowDevice = Scene;

TEST_F(SlowDevice, ACallIsNotHandledIfItsGetsNeverReachTheDevice) {
  const Get get{allocate(kBlockBytes), start_of(allocate(kBlockBytes, Where::host))};
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  stall_with([&] { must(soft.get_then_call({&get, 1}, {Service::notifications}, Tag{})); });
  set_health(Health::failed);
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(finish(soft.reset(Tag{})), Errc::device_failed);
  EXPECT_EQ(finish(soft.ping(Tag{})), Errc::ok);
  EXPECT_EQ(target.snapshot().notifications, 0);
}

TEST_F(SlowDevice, ARevocationWaitsForWhatIsLanding) {
  const Bytes to = allocate(kPieceBytes);
  Region& region = expose(to);
  const Bytes from = block(kPieceBytes, 1, Where::host);
  stall_with([&] { hand_off(from, region.handle().at(0)); });
  auto revoked = std::async(std::launch::async, [&] { return region.revoke(); });
  EXPECT_EQ(revoked.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(count(), 0);
  set_health(Health::sound);
  EXPECT_THAT(revoked.get(), Succeeds());
  EXPECT_TRUE(holds(to, 1));
}

TEST_F(SlowDevice, ARevocationSaysThatAHungDeviceMayYetWrite) {
  Region& region = expose(allocate(kPieceBytes));
  const Bytes from = block(kPieceBytes, 1, Where::host);
  stall_with([&] { hand_off(from, region.handle().at(0)); });
  EXPECT_EQ(code_of(region.revoke()), Errc::device_failed);
}

// Each has a landing of its own, and they are more than the target has buffers.
TEST_F(SlowDevice, AFullPoolHoldsBackOnlyThoseWhoNeedIt) {
  constexpr std::size_t kSenders = 80;
  constexpr std::size_t kBytes = 4096;
  const Bytes from = block(kSenders * kBytes, 1, Where::host);
  const Bytes to = allocate(from.size());
  const RemoteAddress at = start_of(to);
  std::vector<Endpoint> senders;
  while (senders.size() < kSenders)
    ASSERT_EQ(finish(senders.emplace_back(origin.connect(target.address())).ping({})), Errc::ok);
  stall_with([&] {
    for (std::size_t each = 0; each < kSenders; ++each)
      must(senders[each].put(from.subspan(each * kBytes, kBytes), at + each * kBytes, Tag{}));
  });
  must(peer.add(counter_at, 1, Tag{1}));
  EXPECT_EQ(next_completion(origin.completions()).tag, 1);
  set_health(Health::sound);
  for (std::size_t each = 0; each < kSenders; ++each) EXPECT_EQ(next(), Errc::ok);
  EXPECT_TRUE(holds(to, 1));
}

// Between them they have staged more than the origin has buffers. They never fail, since their peer
// answers: it only has no room for a notification.
TEST_F(SlowDevice, StuckEndpointsDoNotTakeAllTheBuffers) {
  const Bytes from = block(4 * kMiB, 1);
  const Bytes back = allocate(from.size());
  const RemoteAddress at = start_of(allocate(from.size(), Where::host));
  const Contents note(kMaxNotificationBytes);
  std::vector<Endpoint> stuck;
  const std::size_t before = usage().bytes_issued;
  while (stuck.size() < 18) {
    Endpoint& endpoint = stuck.emplace_back(origin.connect(target.address()));
    await("it is held", [&] {
      for (int notes = 0; notes < 64; ++notes) std::ignore = endpoint.notify(note);
      const auto is_held = [](const EndpointSnapshot& each) {
        return each.held == Held::by_target;
      };
      return std::ranges::count_if(origin.snapshot().endpoints, is_held) == std::ssize(stuck);
    });
    must(endpoint.put(from, at));
  }
  stand_in::await(gpu.device(), &stand_in::Usage::bytes_issued,
                  before + stuck.size() * from.size());
  must(peer.put(from, at));
  peer.fence();
  EXPECT_EQ(finish(peer.get(back, at, Tag{})), Errc::ok);
  EXPECT_TRUE(holds(back, 1));
}

}  // namespace
}  // namespace stile::test
