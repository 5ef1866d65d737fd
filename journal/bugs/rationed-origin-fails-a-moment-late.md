# On a ration, the simulator finds `peer_failed` a few milliseconds late

**Status:** fixed in part: the checker was wrong in the first two seeds, and others still fail. The origin is unchanged.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** In 2 seeds of 350,000 the error was up to 4 ms overdue by the deadline checker. It was never seen on real sockets.

**Cause.** Time for which the first question after an answer waits for the origin's own thread [does not count](../../docs/protocol.md#the-two-seconds). The checker learnt of that wait only when the dial or the write left.
On a ration a connection's turn ends after 250 ms, so one whose thread is kept for longer is given up first. In one seed that was a dial, and in the other a write. The origin excused 156 and 114 ms, rightly, and the checker nothing.

**Fix.** The checker is told of the wait when such a connection is given up, within the same bounds as for one that leaves. 400,000 seeds of that weather pass.

**What is left.** Independent testing ran 350,000 more, from 700000 on. Three are overdue, which is the old rate: 714867 by 30 ms, 907007 by 3 ms and 993473 by less than one.
In 800025 and 862889 `peer_failed` came though a lane had been sound for 1.1 s, and in 849301 work stood still for 4.8 s beside a sound lane. The last release fails all six. Their causes have not been traced, and no fix has been tried.

**Test.** `sim.ADialThatNeverLeftWaitedForOurOwnThread` and `sim.SoDidAQuestionThatWasGivenUpInMidWrite`, which fail without the fix. The planted bug `not-asking-is-an-excuse` guards the checker.
tests/known/rationed-origin-fails-a-moment-late runs the seeds that are left, and is expected to fail.
