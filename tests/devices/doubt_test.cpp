// A copy that has hung is a fact about the process and its device.
#include "scene.hpp"

namespace stile::test {
namespace {

class HungCopy : public Scene {
 protected:
  ~HungCopy() override { set_health(stand_in::Health::sound); }

  void hang_a_get() {
    const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
    stall_with([&] { must(peer.get(pages, from, Tag{})); });
    EXPECT_EQ(next(), Errc::device_failed);
  }

  const Bytes pages = allocate(kPieceBytes);
  Region& region = expose(pages);
};

TEST_F(HungCopy, KeepsAnotherNodesGrantFromBeingCalledFree) {
  const ByteRange all{0, kPieceBytes};
  Grant grant = must(region.grant({&all, 1}));
  hang_a_get();
  EXPECT_FALSE(grant.try_revoke());
  set_health(stand_in::Health::sound);
  await("the pages are free", [&] { return grant.try_revoke(); });
}

TEST_F(HungCopy, KeepsNewWorkFromEveryCopier) {
  hang_a_get();
  const std::size_t before = usage().ranges_issued;
  Endpoint other = origin.connect(target.address());
  EXPECT_EQ(finish(other.put(block(kPieceBytes, 2, Where::host), region.handle().at(0), Tag{})),
            Errc::device_failed);
  EXPECT_EQ(usage().ranges_issued, before);
}

TEST_F(HungCopy, FailsEveryResetOfAnEndpointThatWasNotToldOfIt) {
  const Bytes from = block(kPieceBytes, 1, Where::host);
  stall_with([&] { must(peer.put(from, region.handle().at(0))); });
  EXPECT_NE(finish(peer.reset(Tag{})), Errc::ok);  // It may end before the device is given up.
  EXPECT_EQ(finish(peer.reset(Tag{})), Errc::device_failed);
  EXPECT_EQ(finish(peer.reset(Tag{})), Errc::device_failed);
  EXPECT_THAT(std::string(peer.error().value().message()), testing::HasSubstr("may yet land"));

  Endpoint other = origin.connect(target.address());
  must(other.add(counter_at, 1));
  EXPECT_EQ(finish(other.reset(Tag{})), Errc::ok);

  set_health(stand_in::Health::sound);
  await("a reset succeeds", [&] { return finish(peer.reset(Tag{})) == Errc::ok; });
  EXPECT_TRUE(holds(pages, 1));
}

TEST_F(HungCopy, OfAGetFailsEveryResetUntilItHasLanded) {
  hang_a_get();
  for (int again = 0; again < 2; ++again) EXPECT_EQ(finish(peer.reset(Tag{})), Errc::device_failed);
  set_health(stand_in::Health::sound);
  await("a reset succeeds", [&] { return finish(peer.reset(Tag{})) == Errc::ok; });
  EXPECT_TRUE(holds(pages, 1));
}

TEST_F(HungCopy, OfAGetFailsAResetThatWasAnsweredFirstAndWhatFollowsThat) {
  const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
  stall_with([&] { must(peer.get(pages, from)); });
  must(peer.reset(Tag{}));
  must(peer.add(counter_at, 1, Tag{}));
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_NE(next(), Errc::ok);
  EXPECT_TRUE(peer.error());
}

TEST_F(HungCopy, OfAPutFailsEveryResetThoughItsEndpointWasTold) {
  const Bytes from = block(kPieceBytes, 1, Where::host);
  stall_with([&] { must(peer.put(from, region.handle().at(0), Tag{})); });
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(finish(peer.reset(Tag{})), Errc::device_failed);
  set_health(stand_in::Health::sound);
  await("a reset succeeds", [&] { return finish(peer.reset(Tag{})) == Errc::ok; });
  EXPECT_TRUE(holds(pages, 1));
}

TEST_F(HungCopy, OfAnUntaggedGetIsToldByTheNextCompletionWhateverElseHasFailed) {
  const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
  const RemoteAddress revoked =
      must(target.register_region(allocate(8, Where::host))).handle().at(0);
  const Bytes small = allocate(8, Where::host);
  for (const bool flushes : {false, true}) {
    Heap own;
    const Bytes to = own.allocate(kPieceBytes);
    Endpoint endpoint = origin.connect(target.address());
    own.stall_with([&] { must(endpoint.get(to, from)); });
    must(endpoint.get(small, revoked, flushes ? OptionalTag() : Tag{}));
    if (flushes) must(endpoint.flush(Tag{}));
    EXPECT_EQ(next(), Errc::device_failed);
    own.set_health(stand_in::Health::sound);
    await("a reset succeeds", [&] { return finish(endpoint.reset(Tag{})) == Errc::ok; });
    EXPECT_EQ(finish(endpoint.get(small, revoked, Tag{})), Errc::bad_key);
  }
}

TEST_F(HungCopy, OfAnUntaggedGetIsTheErrorOfItsClosedEndpoint) {
  const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
  stall_with([&] { must(peer.get(pages, from)); });
  peer.close();
  EXPECT_EQ(peer.error().value().code(), Errc::device_failed);
}

TEST_F(HungCopy, IsToldThoughAnEarlierOneHasCancelledItsGet) {
  const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
  stall_with([&] { must(peer.get(pages, from, Tag{})); });
  Heap other;
  const Bytes to = other.allocate(kPieceBytes);
  other.stall_with([&] { must(peer.get(to, from, Tag{})); });
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(next(), Errc::device_failed);
  other.set_health(stand_in::Health::sound);
}

TEST_F(HungCopy, DoesNotLandOnALaterGetIntoTheSameBuffer) {
  const RemoteAddress later = start_of(block(kPieceBytes, 2, Where::host));
  hang_a_get();
  Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
  EXPECT_EQ(finish(soft.get(pages, later, Tag{})), Errc::device_failed);
  set_health(stand_in::Health::sound);
  await("a get succeeds", [&] { return finish(soft.get(pages, later, Tag{})) == Errc::ok; });
  EXPECT_FALSE(DeviceWatch::since_start(gpu.device()).may_still_be_copying());
  EXPECT_TRUE(holds(pages, 2));
}

TEST_F(HungCopy, FailsASoftEndpointsResetAlone) {
  const Bytes host = block(kPieceBytes, 1, Where::host);
  for (const bool puts : {false, true}) {
    Heap own;
    const Bytes to = own.allocate(kPieceBytes);
    const RemoteAddress at = start_of(puts ? to : host);
    Endpoint soft = origin.connect(target.address(), origin.completions(), Refusals::soft);
    own.stall_with([&] { must(puts ? soft.put(host, at, Tag{}) : soft.get(to, at, Tag{})); });
    EXPECT_EQ(next(), Errc::device_failed);
    EXPECT_EQ(finish(soft.reset(Tag{})), Errc::device_failed);
    EXPECT_EQ(finish(soft.add(counter_at, 1, Tag{})), Errc::ok);
    own.set_health(stand_in::Health::sound);
    await("a reset succeeds", [&] { return finish(soft.reset(Tag{})) == Errc::ok; });
    EXPECT_TRUE(own.holds(to, 1));
  }
}

TEST_F(HungCopy, DoesNotKeepTransfersFromOtherMemory) {
  const Pages from(start_of(block(kPieceBytes, 1, Where::host)), kPieceBytes);
  Transfers transfers(origin);
  std::optional<Transfer> pull;
  stall_with([&] { pull = must(transfers.pull(target.address(), from, Pages(pages))); });
  pull->abandon();  // That resets its endpoint.
  EXPECT_EQ(code_of(pull->wait(kPatience)), Errc::device_failed);
  const Pages to(allocate(kPieceBytes, Where::host));
  EXPECT_THAT(must(transfers.pull(target.address(), from, to)).wait(kPatience), Succeeds());
}

TEST_F(HungCopy, IsNotHiddenByAPushsOtherPageThatIsRefused) {
  const Bytes from = block(2 * kPieceBytes, 1, Where::host);
  Pages to(region.handle().at(kMiB), kPieceBytes);
  to.append(region.handle().at(0), kPieceBytes);
  Transfers transfers(origin);
  set_health(stand_in::Health::stalled);
  const Transfer push = must(transfers.push(target.address(), Pages(from), to));
  EXPECT_EQ(code_of(push.wait(kPatience)), Errc::device_failed);
}

TEST_F(HungCopy, IsNotHiddenByAbandoningItsPullOrByClosing) {
  const Pages from(start_of(block(kPieceBytes, 1, Where::host)), kPieceBytes);
  for (const bool closes : {false, true}) {
    Heap own;
    Transfers transfers(origin);
    std::optional<Transfer> pull;
    const Pages to(own.allocate(kPieceBytes));
    own.stall_with([&] { pull = must(transfers.pull(target.address(), from, to)); });
    closes ? transfers.close() : pull->abandon();
    EXPECT_EQ(code_of(pull->wait(kPatience)), Errc::device_failed);
    own.set_health(stand_in::Health::sound);
  }
}

TEST_F(HungCopy, IsSeenToEndAfterItsNodeHasClosed) {
  const DeviceWatch watch(gpu.device());
  hang_a_get();
  origin = must(Node::start({}));
  EXPECT_FALSE(origin.completions().wait(50ms));
  EXPECT_TRUE(watch.may_still_be_copying());
  set_health(stand_in::Health::sound);
  await("the doubt ends", [&] { return !watch.may_still_be_copying(); });
}

}  // namespace
}  // namespace stile::test
