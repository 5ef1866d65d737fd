# On a ration, an origin that is paused at every step of a handshake takes its lanes for longer than they are

**Status:** open.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** Of the 200,000 seeds from 20001, one fails: 24710. Its work stands still for 1.7 s beside a sound fallback. It has not been seen on real sockets.

**Cause.** In that seed the origin is paused at every step of its handshakes, so its lanes look long. With too few descriptors, [lanes take turns](../../docs/scale.md#too-few-descriptors) that go by their round trips.
TCP seems to take 470 ms to connect, so each dead lane's glance lasts 590 ms, where 5 would do.

**What was tried.** One cure, which did not help.

**Test.** tests/known/paused-origin-takes-its-lanes-for-long runs that seed, and is expected to fail.
