# On a ration, an origin that is paused at every step of a handshake takes its lanes for longer than they are

**Status:** open.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** About one seed in 40,000 fails. One was 24710, on earlier code; changes to the protocol move them, and no present one is on record. It has not been seen on real sockets.

**Cause.** In that seed the origin is paused at every step of its handshakes, so its lanes look long. With too few descriptors, [lanes take turns](../../docs/scale.md#too-few-descriptors) that go by their round trips.

**What was tried.** One cure, which did not help.

**Test.** None yet. `build/stile-sim --weather rationed --first 20001 --seeds 200000` should find a few.
