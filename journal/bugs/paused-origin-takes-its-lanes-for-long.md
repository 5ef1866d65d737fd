# On a ration, an origin that is paused at every step of a handshake takes its lanes for longer than they are

**Status:** fixed.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** Of the 200,000 seeds from 20001, one fails: 24710. Its work stands still for 1.7 s beside a sound fallback. It has not been seen on real sockets.

**Cause.** In that seed the origin is paused at every step of its handshakes, so its lanes look long. With too few descriptors, [lanes take turns](../../docs/internals/descriptors.md#too-few-descriptors) that go by their round trips.
TCP seems to take 470 ms to connect, so each dead lane's glance lasts 590 ms, where 5 would do.

**Fix.** A handshake whose steps both took 100 ms or more says nothing of how long TCP takes to connect, if the origin has been stopped in this silence (`Scouts::handle_opening`).
No work then stood still in 350,000 seeds.

**Cost.** A lane that really is long is learnt from its welcome, or its next handshake.

**Test.** `AnOriginWithFewDescriptors.ThatWasStoppedInItsHandshakesStillGivesDeadLanesShortTurns` in tests/protocol/few_descriptors_test.cpp. It failed without the fix, but [has since been eased](../second-reading-for-0.4.md#lists-direct-lanes-weights-drains-and-the-cache).
