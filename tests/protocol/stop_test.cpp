// A target that is stopped in the middle of a turn, until its lease has ended.
#include "rigs.hpp"

namespace stile::protocol {
namespace {

class StoppedTarget : public testing::Test, public TargetRig {
 protected:
  void tell_and_stop_after_one_add(const Buffer& bundle) {
    on_clock = [this, waking = now + 3s] {
      if (counter() > 0) now = waking;
    };
    tell(end, bundle);
  }
  void renew() {
    const wire::Probe probe{1_s, deadline + 3s};
    tell(end, forge::frame(wire::FrameType::probe, bytes_of(probe)));
  }

  const Duration deadline = now.time_since_epoch() + 2s;
  TargetEnd& end = greet([&] {
    wire::Hello greeting = hello(0);
    greeting.deadline = deadline;
    return greeting;
  }());
};

TEST_F(StoppedTarget, HoldsItsNextAtomic) {
  tell_and_stop_after_one_add(
      forge::bundle(1_s, {forge::add(), forge::add()}, {.deadline = deadline}));
  EXPECT_EQ(counter(), 1U);
  renew();
  EXPECT_EQ(counter(), 2U);
}

TEST_F(StoppedTarget, HoldsItsNextPut) {
  tell_and_stop_after_one_add(
      forge::bundle(1_s, {forge::add(), forge::put(slot(0), 'a')}, {.deadline = deadline}));
  EXPECT_TRUE(untouched(0));
  renew();
  EXPECT_TRUE(holds(0, 'a'));
}

}  // namespace
}  // namespace stile::protocol
