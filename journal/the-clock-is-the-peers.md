# The clock is the peer's

## The problem

[Admission's windows](admission-windows.md) were off by default, because a hold stopped the two seconds of promise 6. With them on, held work waited 2,959 ms with no lane in the saturated history, and the congested one stood still for 3.8 s under ASan.
With them off, an overloaded link did almost no useful work.

There were three causes.

- **Every endpoint could be held,** connected trains too, each for turns of a second.
- **A held endpoint had no clock,** even while another was waiting for the same peer in vain.
- **Any late answer was evidence.** A late thread and a failed lane together looked like a full link.

All figures are single runs on four cores of a busy machine, with a key. Most ran three or four at a time. [Overload](../docs/internals/overload.md) has the rules.

## Who is held

| Scene: goodput; live work failed | Nobody | Everybody, as before | First contacts | And messages in a jam (chosen) |
|---|---|---|---|---|
| Connected, 2 MiB, twice a link | 91%; none | 97%; none | As nobody | As nobody |
| The same at five times | 96%; none | 99%; none | As nobody | As nobody |
| Connected, 4 KiB, 16 ranks, twice a link's packets | 70%; 4,674 of 9,866 | 269%; 36 | 85 to 90%; 2,407 to 3,490 | 250%; none |
| The same after a 3 s split at 80%: drained in | Never | 5.4 s | 5.9 s | 5.9 s |

So connected trains gain little from a hold, and are now never held. That removed turns by time, and the rule that the two seconds begin again when an endpoint is held with work on its way.
Connected messages gain a great deal. They pass 100% because what waited leaves in one packet.

Cheaper cures for them were tried first, at twice the link. None came near:

| | Failed, of 10,083 |
|---|---|
| A place in the contacts' window, only when work begins | 2,449 |
| No hold, but a longer deadline while the machine answers others | 2,030 |
| The same, with no dials meanwhile | 1,473 |
| A window of their own, set by lost dials. Connected endpoints dial too seldom | 2,453 |
| The same, where a message that is overtaken counts as a loss too | 650 |
| And two seconds more, once, while the machine answers others | 21 |
| And twice (chosen) | 0 |

At five times the link, a grace of 3 s in a jam raised goodput from 302% to 434%. The onset still fails some work there: 134 to 2,283 of 24,453, and 9,447 once while the cores were also compiling.

A probe every 250 ms for each peer with held work was not built. The work is as cheap a question as a probe, so peers simply take turns, and with under eight of them nothing connected is held.

## The clock

| Option | |
|---|---|
| Release all of a peer's held work once it is silent | Behind a full queue a live peer is often silent for 250 ms, and its whole backlog would start |
| A timer for each held endpoint | 250,000 are held at five times the cores |
| Release the oldest to ask next | It has the least time left. If work came faster than a handshake, each would fail before its own ended, for ever |
| The peer keeps a list, which the timers of those who ask look at. The newest asks next (chosen) | No timer, and no cost until an endpoint has waited for 100 ms |

`stile-sim --weather throng --holds` checks both bounds for held work, and four planted bugs show that it does. In `crush` weather it found that askers which are each stopped before a handshake can end kept a silence going beside a sound lane, in 21 seeds of 300.
So one asker must have waited for a second, and a question that is taken back ends the silence.

Seed 20905 of `--weather calls --holds` has no hold in it, and the flag only changes its draws. A bundle that asked for no acknowledgement is followed by nothing for one tick. That costs 20 ms, and is not fixed.

## Evidence

- **Only the kernel's round trips show a queue.** They gate the grace, lost dials and jams, so a late thread gets none of those.
- **Established endpoints set a floor for the window.** The saturated history has 144, and a convoy has a dozen trains beside it, so neither holds first contacts in one line.

What failed on the way:

- **Sending only contacts with lost dials back into the line.** Those that were in mid-handshake when the limit came then failed: 177 at twice the link and 615 at five times, against 7 and 1.
- **Letting one prompt answer end the grace.** The kernel's samples are too few to bring it back in time. At 80% the model's queue swung between 0 and 120 ms for good. With a least grace of 30 ms it drains in 6 s.
- **A wrong count in the benchmark.** With admission off, five times the cores gave 9,591 short counters. A sender that was far behind went on taking completions after its receivers had taken stock.

## The scenes

| A split: drained after; last failure after the heal | 1.2 s | 3 s | 10 s | 3 s at 80% |
|---|---|---|---|---|
| 4 KiB, cold, at 50% | 3.8 s; 1.2 s | 4.7 s; 1.7 s | 4.9 s; 1.8 s | 12.1 s; 1.3 s |
| 4 KiB, warm, 16 ranks | 4.6 s; 1.2 s | 4.5 s; 2.7 s | 3.3 s; 1.0 s | 5.9 s; 2.9 s |
| 2 MiB, cold | Not run | 2.0 s; none | Not run | 6.9 s; none |
| 2 MiB, warm | Not run | Not run | Not run | 7.5 s; none |

| Overload: goodput; live work failed | Twice | Five times |
|---|---|---|
| Packets, cold | 105%; 2 of 5,893 | 106%; 1 of 14,248 |
| Packets, warm, 16 ranks | 250%; none | 209%; 1,896 of 24,453 |
| Bytes, cold | 106%; none | 92%; none |
| Cores, cold | Not run | 65%; none |

| History, on eight cores | Limit | With admission | Without |
|---|---|---|---|
| Saturated: longest standstill in a silent fabric | 1 s | 460 ms. Two runs that lacked cores, and were not judged, had 965 and 1,168 | 609 to 726 ms |
| Congested: a train's longest standstill | 3 s | 1,638 ms | 1,800 ms |
| The same under ASan, which lacked cores and was not judged | 3 s | 1,311 and 1,486 ms | Not run |

A quarter of 128 nodes on four machines were killed and restarted, with cold adds at 75% of the links' packets and the cores oversubscribed. Of some 7,000 adds for live peers, 325 failed, and 2,318 without admission.
Work for the dead failed after up to 13.5 s, since a node with 96 peers asks each only in its turn. Without admission that took 2.3 s.

## What is left

- Live work can fail at a sudden onset, and in a mass restart.
- A node at twice its link that is then cut off fails held first contacts after up to 5.7 s, and messages after 4.8 s. It takes two seconds to tell the cut from a longer queue.
- At five times the cores, goodput is 65%. The benchmark's own threads take 27% of them, to make 27,500 endpoints a second and to poll their counters.
- A held endpoint has its whole state, and the line has no bound but the application's.
