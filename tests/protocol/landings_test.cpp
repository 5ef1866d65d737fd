// A device's memory is reached by copies that end some time later. What may happen meanwhile?
#include "rigs.hpp"

namespace stile::protocol {
namespace {

using forge::bundle;

struct Gpu final : Device {};

class OnADevice : public testing::Test, public TargetRig {
 protected:
  OnADevice() {
    region.device = &gpu;
    free_buffers = 2;
  }

  Landing& next() {
    Landing* const landing = target.poll_landing();
    if (landing == nullptr) throw std::runtime_error("nothing is to land");
    return *landing;
  }

  void finish(Landing& landing, Errc outcome = Errc::ok) {
    std::byte* at = landing.buffer->bytes.data();
    for (const auto& [sequence, place] : landing.pieces) {
      if (outcome != Errc::ok) break;
      if (landing.way == Landing::Way::to_device) {
        std::copy_n(at, place.size(), place.start);
      } else {
        std::copy_n(place.start, place.size(), at);
      }
      at += place.size();
    }
    target.end_landing(landing, outcome);
    run();
  }

  const Buffer handoff = bundle(1_s, {forge::put(slot(0), 'a'), forge::add().fenced_at(2_s)});
  Gpu gpu;
  TargetEnd& a = connect(0);
  TargetEnd& b = connect(1);
};

TEST_F(OnADevice, APutIsNeitherAppliedNorAcknowledgedUntilItHasLanded) {
  tell(a, handoff);
  Landing& landing = next();
  EXPECT_EQ(counter(), 0);
  EXPECT_EQ(pins, 1);
  EXPECT_THAT(a.take().acks, IsEmpty());

  finish(landing);
  EXPECT_TRUE(holds(0, 'a'));
  EXPECT_EQ(counter(), 1);
  EXPECT_EQ(pins, 0);
  EXPECT_EQ(a.take().acks.at(0).floor, 3_s);
}

TEST_F(OnADevice, ALaneThatStallsInMidPutKeepsNoBufferAndNoPin) {
  Buffer start = handoff;
  const Buffer rest = cut_off(start, 100);
  tell(a, start);
  EXPECT_EQ(target.poll_landing(), nullptr);
  EXPECT_EQ(free_buffers, 2);
  EXPECT_EQ(pins, 0);

  tell(a, rest);
  finish(next());
  EXPECT_TRUE(holds(0, 'a'));
}

TEST_F(OnADevice, ALandingOutlivesItsLaneAndItsTwinIsDropped) {
  tell(a, handoff);
  Landing& landing = next();
  kill(a);
  tell(b, handoff);
  EXPECT_EQ(target.poll_landing(), nullptr);

  finish(landing);
  EXPECT_EQ(counter(), 1);
  EXPECT_EQ(b.take().acks.at(0).floor, 3_s);
}

TEST_F(OnADevice, APutWaitsInItsSocketForABuffer) {
  free_buffers = 0;
  tell(a, handoff);
  EXPECT_EQ(target.poll_landing(), nullptr);
  EXPECT_FALSE(a.unread.empty());

  free_buffers = 1;
  target.handle_free_buffer();
  run();
  finish(next());
  EXPECT_EQ(counter(), 1);
}

TEST_F(OnADevice, AResetIsWelcomedOnlyOnceLandingsHaveEnded) {
  tell(a, handoff);
  Landing& landing = next();
  wire::Hello reset = hello(0);
  reset.era = Era{2};
  reset.start = 3_s;
  TargetEnd& fresh = greet(reset);
  EXPECT_THAT(fresh.take().welcomes, IsEmpty());

  finish(landing);
  EXPECT_THAT(fresh.take().welcomes, SizeIs(1));
  EXPECT_EQ(counter(), 0);
}

TEST_F(OnADevice, ALandingThatFailsStopsWhatIsFencedBehindIt) {
  tell(a, handoff);
  finish(next(), Errc::device_failed);
  const Transcript::Ack ack = a.take().acks.at(0);
  EXPECT_EQ(ack.rejected, 1_s);
  EXPECT_EQ(ack.reason, Errc::device_failed);
  EXPECT_EQ(counter(), 0);
  EXPECT_EQ(pins, 0);
}

TEST_F(OnADevice, ADeviceThatHasFailedIsGivenNothingMore) {
  free_buffers = -1;
  tell(a, handoff);
  EXPECT_EQ(target.poll_landing(), nullptr);
  EXPECT_EQ(a.take().acks.at(0).reason, Errc::device_failed);
  EXPECT_EQ(counter(), 0);
}

TEST_F(OnADevice, AGetIsAnsweredAfterItsCopyAndAFullSocketKeepsNoBuffer) {
  std::ranges::fill(memory(), std::byte{'g'});
  a.room_bytes = 10;
  tell(a, bundle(1_s, {forge::get(slot(0), kPieceBytes)}));
  EXPECT_THAT(a.written, IsEmpty());
  finish(next());
  EXPECT_EQ(free_buffers, 2);

  a.room_bytes = SIZE_MAX;
  run(&a);
  EXPECT_EQ(a.take().replies.at(0).bytes, filled(kPieceBytes, 'g'));
}

TEST_F(OnADevice, AGetWhoseCopyFailsSaysSo) {
  tell(a, bundle(1_s, {forge::get(slot(0), kPieceBytes)}));
  finish(next(), Errc::device_failed);
  EXPECT_EQ(a.take().replies.at(0).code, Errc::device_failed);
  EXPECT_FALSE(target.has_landings());
}

}  // namespace
}  // namespace stile::protocol
