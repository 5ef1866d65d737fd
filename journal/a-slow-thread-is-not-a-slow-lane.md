# A slow thread is not a slow lane

**The problem.** The gate failed because a test of three sound cards found `lane 0: slow` in its log. Under TSan, with twelve copies on two cores, 28 runs of 48 did.
An operator of a busy host would have been sent to look at a sound cable.

**The causes.** We printed every lane's estimates at every block. The rate of puts was never wrong: the target's socket says what has arrived, whatever its threads do. Two others were.

- *The least round trip.* A lane's first samples had all waited 10 to 45 ms for a thread. It looked longer than its siblings and got no work, so its only further samples were a probe every 400 ms.
- *The rate of replies.* Every request took about 60 ms, on any lane. One that was asked for 256 KiB thus showed 4 MB/s, and was compared with siblings that were presumed to do 4 GB/s and really did 8 to 15 MB/s.

**The options.**

- *Wait longer before naming a lane.* The wrong estimate of replies feeds itself, so this would only hide it from short tests.
- *Ask the kernel for TCP's round trip.* It knows nothing of relays or RDMA.
- *Take a read that finds all its replies for proof that the lane is fast.* That changes who gets work, and behind a slow thread a lane that is really slow would pass too. Not built.
- **Ask more of the alarm's evidence than of the striper's.** A longer round trip counts after sixteen samples, which the alarm probes for, and only if it is longer by more than the lane's answers usually wait.
  Replies must be sixteen times slower than a sibling has really been, or four times if every lane has a measured rate.

| Sound lanes were called slow | Before | After |
|---|---|---|
| That test, twelve copies on two cores | 28 of 48 | None of 144 |
| Gets on a simulated clock, with a thread that comes every 10 to 30 ms and then skips half the lanes | 119 of 400 seeds | 4 of 1,200 |

Those four lanes had been asked for twelve pieces in all, and were unlucky with them. The congested history still names its slow lane, in 1,100 snapshots where it was 1,215 to 1,299 (on half the cores).

**What it costs.** A longer lane is named sixteen round trips later. Under gets alone, a lane that is five to sixteen times slower than siblings which their threads limit is not named at all.
And the striper still gives a sound lane little work for a while on such a host, where one lane is as good as three.

**Another false alarm.** One of those 144 runs logged the fallback as `down`, reset by its peer in generation 1, and then `recovered` in generation 2. By reading, a slow dial had got a rival,
and the target heard the rival's hello first and so hung up on the older one. That is no longer reported while the rival lives. We have not made it happen again.

## The tests of lanes that really are slow

Four of them had failed by chance. Each test uses 1.2 to 3.8 cores, and the gate gave it one. With less, the sound lanes slow down, and a lane of 100 Mbit/s beside them is no longer slow.

| Old name | New name | What else changed |
|---|---|---|
| `SlowLane.GetsLittleWorkAndLittleIsSentTwice/*` | `SlowLaneRateTimed.` and the same | Nothing |
| `SlowLane.IsNamedWhereverAnOperatorLooks/*` | The same | Nothing |
| `SlowLane.LosesItsShareWhenItTurnsBadAndRecoversWhenMended/*` | The same | It sees that the lane is still slow before it mends it. A name that had been cleared earlier would leave no `recovered` to wait for, as we think happened once |
| `SlowReplies.TurnGetsAwayFromTheirLane/*` | `SlowRepliesRateTimed.` and the same | The exception under TSan is gone |

A suite named so runs in the timed stage with four cores. No bound, load or duration was changed.
Under TSan the lane of 40 Mbit/s then gets 0.009 to 0.016 of the bytes, where 0.048 is allowed. At two tests on four cores, twice the gate's crowd, 266 runs of 266 passed, half of them under TSan.

**A review of [that exception](tests-that-failed-by-chance.md#a-slow-lane-that-was-not-slow-under-tsan),** by one who did not write it. It waived the bound of a tenth if the lane carried under 50 Mbit/s.
It fits only a narrow range of machines. The gate's run that had failed gave the lane a fifth of about 230 Mbit/s, so sound code would barely have passed.
And below 150 Mbit/s in all, a policy that never turned away would pass too.
With four cores the lane gets a hundredth of the gets, so the tenth holds in every build again.

**Other tests that a false alarm could fail.** Three in `wiring_test.cpp` want a log with no warning. A few in `node`, `faults` and `tools` wait for lanes to be `up`. All are right to, and are unchanged.
