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
  must(peer.reset());
  EXPECT_EQ(finish(peer.put(block(kPieceBytes, 2, Where::host), region.handle().at(0), Tag{})),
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
