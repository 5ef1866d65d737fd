# Which rules earn their place

**The problem.** [The lane policy](one-rule-for-a-late-lane.md) was built a rule at a time, each on the version of its day. Some may have been made needless by later ones. It also failed a few seeds.

**Six rules went, and two became one. That is far from the third of the code that we hoped for:** most of what moves no row in the simulator is there for real threads and sockets.

## The screen

Each rule was switched off by itself at f43a43d, for the protocol's tests and for 15,000 default seeds, 480 congested, 240 uneven, 180 gridlock, 120 unruly, 90 pull, 24 port and 18 rails.
With all rules on, none of those seeds fails and `pull` is 1.12, with 8% of its bytes sent twice. At that size `port` and `rails` move by a tenth by chance, and lanes replaced by a third.
Rows marked * were run again at e3f4926 on 2,500 uneven seeds, of which one fails with all rules on.

| Rule | Without it | |
|---|---|---|
| A silent lane must answer a probe that left after its lost work | Nothing, but its own test | **deleted** |
| A hedge bounds the rate of replies | `pull` 1.11 | **deleted** |
| A socket that is full shows a rate, though it may have run dry | Nothing | **deleted** |
| ...but not once all its flights are settled | Nothing | **deleted** |
| A trial's guess is forgotten at the next sample | Nothing | **deleted** |
| A rate's memory is at most 100 ms | Nothing here. But under the sanitizers, operators were never shown the true rate of a lane of 1 Mbit/s | deleted, and put back |
| A quarter of the round trip is no detour | Nothing | **deleted** |
| The fallback has first claim on reissues (two rules) | 3 default seeds fail; a test | **replaced**, below |
| Jitter is added to the wait | `pull` 1.18, 17% twice | kept |
| ...but no more than a sibling's timeout | 4 uneven seeds fail | kept |
| The sibling's round trip is in the wait | `pull` 1.17, 16% twice | kept |
| A first rate for gets, from part of a flight | `pull` 1.17, 15% twice | kept |
| Jitter is in the probe timeout | `rails` sends 5.1% twice, not 1.4 | kept |
| Each hedge doubles the wait | Unruly sends 2.3% twice, not 2.05 | kept, narrowly |
| An overtaken reply is no delivery | A pull seed stands still | kept |
| A full socket has been full all along | 5 uneven seeds fail | kept |
| Work that waits puts off a lane's trial | 4 uneven seeds fail | kept |
| So does a trial | 19 uneven seeds fail, and one run did not end | kept |
| A trial begins at an eighth of the best rate* | 3 uneven seeds fail | kept, narrowly |
| A poor sample only weighs against a proven rate* | 6 uneven seeds fail | kept |
| A lane that is busy for longer gets none of a block* | 10 uneven seeds fail | kept |
| A lane with a queue is not like one without | 39 uneven seeds fail | kept |
| A measured lane takes a third of its window | 36 uneven seeds fail | kept |
| A bundle is no more than its lane's allotment | 10 uneven seeds fail | kept |
| An allotment is of no more than the window | 2 uneven seeds fail | kept |
| One connection for a slow route | Unruly replaces 433 lanes, not 213 | kept |
| An idle sibling is presumed able to take a piece; a hedge forgets the least round trip; a lane on trial is probed, and doubled if idle; allotments are of what is left of the block; replies bound a rate; gets are spread; trials begin at reports, and at blocks | Tests fail in which a poor lane must do no harm, or a mended one return | kept |
| A hedge puts off the lane's trial | Nothing; but with the bound on replies gone too, gets beside a slow lane fail their test | kept |
| Our own slowness to write is excused | Slow threads cause a reissue in 10 seeds, not 3 | kept |
| A busy target, or one slow to answer, is excused; a stall's sample is capped; lanes that are alike go as one; keeping up raises a rate, and doubles it on trial; a share goes in one write; the alarm's conditions | Nothing here, or a test of their own | kept: they are about threads, and were not tried on real sockets |
| A lane that loses only answers is late; a silent one brings reports; slow replies put off a trial, and a silent lane does not | Nothing here, or a test of their own | kept, unproven: few or no seeds have the case |

With the deletions together, one round of the scoreboard on 32 cores of an AMD EPYC gave `port` 1.13, `pull` 1.08, `neighbour` 0.95 and 2.9 ms for a 50 ms stall.
`slow` was 1.16, which misses 1.15; later rounds were 1.17 to 1.95.

## Why the seeds failed

| What failed | Cause | Now |
|---|---|---|
| A lane that stops for 20 ms after every twentieth piece took 0.146 of the bytes, and can carry 0.115 | Each sample in which it kept up doubled its rate, so it looked sound 4 ms after a stall | Such samples go into the same mean as others: 0.125 |
| 139613 waited for a probe | The last acknowledgement left by an extra stream that the origin had just closed | Any connection that has said hello is followed by probes |
| 3 of 3,000 unruly seeds stood still | New work waited behind copies that their originals had overtaken, on a lane that seemed to deliver | Those are no delivery, as for gets |
| 6 more, and 270 | The simulator's queue locked one machine out: see below | It has jitter |
| 137093 stood still | A broken fallback had first claim, and passed the work to the next lane, which was broken too, and back | Each lane has a try before any has a second |
| 383932, 966553, and 3 of 5,000 uneven seeds were slow | A report that caught the target reading wiped out a lane's lag. And pieces that trickled in were progress, so no idle sibling was asked to bear witness | It excuses only the time since the last report, and siblings are probed |
| 406420 and 409043 sent work twice | A few hundred bytes were held to the rate of a whole piece, and a small get's reply counted for nothing | Both are counted as they are |
| 157895 missed a lane that was sound for 614 ms | A late welcome made a dead connection beat its rival, and the next rival waited 375 ms for TCP | It passes since the dialer changed, perhaps by chance |

**The lock-out.** Where two machines' links are as fast as the target's, one that fills its own link sends with exactly the period of the target's queue, and takes each place as it comes free.
In one such second, the target's link dropped 167 full-sized packets, while the other machine sent it 166 and the first 4,193. Probes still fitted, so every new connection looked sound.
That is Floyd and Jacobson's phase effect, and real packets keep no such time. With up to one packet's jitter, 16 failures in the 300 or so seeds of that shape became none, and bytes sent twice fell from 10% to 2%.
No checker changed. But the simulator no longer shows what a real network that starved one machine so would do to us.
A review accepted the change, with a warning: through Linux's `tbf`, a light sender lost up to 78% of a second's packets beside one that lost 0.2%. So the simulator may now be kinder than the kernel.

## What is left

- Unruly seed 938 failed because [a first pace can be far too high](one-rule-for-a-late-lane.md#what-is-left). It has since passed, by chance.
- The planted bug `copies-taken-to-be-free` no longer shows in `pull`. It doubles the bytes that congested seeds send twice, so their bound went back from 1.5% to 1%, which catches it. They send 0.6%.
- Before the last change, uneven seed 3550 was slow because extra streams opened on a full link.
- Nobody has measured what trying each lane in turn costs a fabric with a broken MTU. The simulator shows only that it fails over in time.

## Wrong guesses

- **That more tries would get through the lock-out.** Without the doubled wait 14 of those seeds failed, with the longest wait halved 16, and with reissues held to the window 12.
- **Probing a sibling just as the wait ends.** It cured the trickle, and took `pull` from 1.09 to 1.13: lanes about to recover lost their work.
- **Probing as soon as work is a round trip overdue.** Two tests of how quickly a stall is noticed failed. It now waits a tick more.
