# Short-lived pods with new addresses kept a drain from ending

**Status:** fixed, for clients that close their nodes. It came with [the wait for latecomers that can be dialled](polled-drain-forgets-a-latecomer.md). 0.4.0 ends in 2 s.

**Found by** an independent model that tried to break the fixes of drains.

**How it shows.** Every 3 s a client gets 8 bytes and exits, and its address goes with it. After 135 s the drain still waited.

**Cause.** Such a client has hung up and is silent, just like a sender that is cut off with work. So each is awaited for 40 s, and the waits chain.

**Fix.** A node that has found a peer draining [says goodbye](../a-drain-needs-a-word.md) to it as it closes. The scene's drain ends when the session of the last pod before it does, 40 to 50 s in.

**Not chosen.** The first silent latecomer could stand for all hosts. The drain would then end, but could succeed under a later one's blocks, which is worse.

**Test.** tests/scenes/drain-ends-beside-pods and drain-ends-beside-undialable-clients; `AMuteSender.IsNotAwaitedOnceItHasSaidGoodbye` in tests/operations.
