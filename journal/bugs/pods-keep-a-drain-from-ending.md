# Short-lived pods with new addresses keep a drain from ending

**Status:** open. It came with [the wait for latecomers that can be dialled](polled-drain-forgets-a-latecomer.md). 0.4.0 ends in 2 s.

**Found by** an independent model that tried to break the fixes of drains.

**How it shows.** Every 3 s a client gets 8 bytes and exits, and its address goes with it. After 135 s the drain still waited.

**Cause.** Such a client has hung up and is silent, just like a sender that is cut off with work. So each is awaited for 40 s, and the waits chain.

**Not chosen.** The first silent latecomer could stand for all hosts. The drain would then end, but could succeed under a later one's blocks, which is worse. A client that says that it is closing would cure both, and needs a new frame.

**Test.** tests/known/pods-keep-a-drain-from-ending, which is expected to fail.
