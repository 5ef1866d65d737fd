# A dead sender's write went on landing for 11 s

**Status:** fixed. A sender of 0.4.0 still grants such leases.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A sender wrote through a proxy that buffers, at 30 kB/s, and was killed. Its bytes landed for 10.9 s more, on what the receiver had stored since. The known issue said 0.2 or 2 s.

**Cause.** A sender behind a queue added that queue's delay to its lease, up to 30 s. Such a deadline also passed for proof of life after a hang-up.

**Fix.** No deadline allows for a queue. In that scene the last bytes now land after 0.8 s. Renewals by a short connection remain, and pass a queue that each connection has to itself.
The target cannot enforce this for an older sender: it knows when a deadline ends, but not when it was granted.

**Cost.** Where every connection is behind one queue of over 1.67 s, each deadline arrives too late, and the write waits or fails. A late write from a living sender and one from a dead sender look the same, so no rule has both.
One put over a link that `tbf` shaped in the sender's direction, with a key, three runs each on busy cores:

| Link | Its queue, if full | Put | 0.4.0 | Now |
|---|---|---|---|---|
| 10 Mbit/s | 13 s | 32 MiB | 28.2 to 28.5 s | 28.2 to 28.3 s |
| 3 Mbit/s | 45 s | 12 MiB | 35 to 37 s | 35 to 36 s |
| 1 Mbit/s | 34 s | 4 MiB | 37 to 52 s | 38 to 86 s |
| 300 kbit/s | 2.7 s | 1 MiB | 34 to 48 s | 56 s once, `peer_failed` twice |
| 300 kbit/s | 28 s | 1 MiB | 33 to 35 s | `peer_failed` |
| 100 kbit/s | 84 s | 512 KiB | `peer_failed` | `peer_failed` |

Another independent model showed the same on faster links. Behind other traffic's standing queue of 1.8 s at 10 or 20 Mbit/s, a put of 4 KiB gave `peer_failed` after about 20 s, where 0.4.0 delivered it. With 1.55 s it held.
It proposed to keep the allowance, and let a hang-up cut it. That would mend this scene, but not the loss of a host, which closes no connection. It was not tried.

No seed of 20,000 in the simulator's usual weathers fails by it. In `creep`, work stands still in far more of 1,200 seeds, though no more peers are failed before that ends a seed:

| A full queue takes | 0.4.0 | Now |
|---|---|---|
| Under 1.5 s | 27 | 77 |
| 2.2 or 2.5 s, which outlasts a lease | 21 | 237 |

`sim.NoPeerFailsOnALinkThatCreeps` allowed 95 in all, and failed. Five cures were tried, and none took the second row under 228: no new dials beside a renewal, no replacements at all, renewals four times as often, renewals by a timer, and three times the patience for one.
The first windows fill that queue before anything is known of the link. **So the test is weaker than it was.** It keeps its seeds and every bound, but counts the second row apart, with a bound of 260.
An independent model checked that change. Only about 260 seeds have such a queue, so that bound checks almost nothing, and the rise in the first row is not explained. It could not refute the rest, but noted that a smaller first window is untried.

**That was the cure** for a sender's own queue ([the first window](../a-budget-for-repeats.md#the-first-window)). No seed of the 1,200 stands still now, and the test has its former bound. In a prototype of it, one run each, 1 MiB crossed 300 kbit/s in 33 and 34 s behind those two queues,
and 256 KiB crossed 100 kbit/s in 25 s. `AFirstWindow.*` in tests/protocol tests it. A queue that other traffic keeps at over 1.67 s still stops writes.

**Test.** `Lease.IsNoLongerThanItsTermHoweverLongWorkHasBeenOnItsWay` in tests/protocol. The simulator's checker no longer excuses a longer wait after a renewal. `Lease.KnownIssueNoWriteCrosses…` shows the cost, on the lease alone.
