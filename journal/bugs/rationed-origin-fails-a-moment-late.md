# On a ration, the simulator found `peer_failed` a few milliseconds late

**Status:** fixed. The checker was wrong, and the origin is unchanged.

**Found by** running the simulator's `rationed` weather beyond the 20,000 seeds of the gate.

**How it showed.** In 2 seeds of 350,000 the error was up to 4 ms overdue by the deadline checker. It was never seen on real sockets.

**Cause.** Time for which the first question after an answer waits for the origin's own thread [does not count](../../docs/protocol.md#the-two-seconds). The checker learnt of that wait only when the dial or the write left.
On a ration a connection's turn ends after 250 ms, so one whose thread is kept for longer is given up first. In one seed that was a dial, and in the other a write. The origin excused 156 and 114 ms, rightly, and the checker nothing.

**Fix.** The checker is told of the wait when such a connection is given up, within the same bounds as for one that leaves. 400,000 seeds of that weather pass.

**Test.** `sim.ADialThatNeverLeftWaitedForOurOwnThread` and `sim.SoDidAQuestionThatWasGivenUpInMidWrite`, which fail without the fix. The planted bug `not-asking-is-an-excuse` guards the checker.
