# Beside the target's own adders, a peer's add held the I/O thread for a millisecond

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Two threads of the target kept adding to a word. A peer's 3,000 adds to it took up to 2.2 s, and `revoke()` and other peers waited up to 1.7 s. With 0.3.0 all took under 25 ms.

**Cause.** [The fix of late writes](../writes-that-cannot-be-late.md) made every atomic a loop of compare-and-swap, with a reading of the clock in each turn.

**Fix.** Add, swap and compare-and-swap are each one instruction in a restartable sequence. The 3,000 adds then took at most 9 ms. A loop in C++ with no reading between its turns was tried first, and still took up to 0.9 s. Bitwise operations must loop, as in 0.3.0. They had that loop in C++ until another independent model found that it starved them too, and now loop in assembly. Only that model's script has timed them.

**Test.** `TimelyTimed.AnAddDoesNotStarveBesideThreadsThatAdd` in tests/values, which failed six times in six with the old loop.
