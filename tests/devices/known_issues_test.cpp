// Passes only if it sees its bug: journal/bugs/gpu-copy-cannot-be-recalled.md.
#include "scene.hpp"

namespace stile::test {
namespace {

using DevicesKnownIssue = Scene;

TEST_F(DevicesKnownIssue, AHungCopyLandsAfterItsFailureAndAReset) {
  const Bytes pages = allocate(kPieceBytes);
  const RemoteAddress from = start_of(block(kPieceBytes, 1, Where::host));
  stall_with([&] { must(peer.get(pages, from, Tag{})); });
  EXPECT_EQ(next(), Errc::device_failed);
  EXPECT_EQ(finish(peer.reset(Tag{})), Errc::ok);
  set_health(stand_in::Health::sound);
  await("the copy lands", [&] { return holds(pages, 1); });
}

}  // namespace
}  // namespace stile::test
