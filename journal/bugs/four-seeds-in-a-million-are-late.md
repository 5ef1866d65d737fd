# A few simulated runs in a million break a limit on time

**Status:** [the causes that were found](#four-causes) are fixed. None of them gave a wrong answer.

**Found by** `./dev sim`, after the changes to leases, dialling and references. On d1fd20d7 the million had no failure, but any change to the protocol moves every seed, so it is not known whether these are new.

| Seed | Weather | Verdict | Cause |
|---|---|---|---|
| 731457 | `stormy` | Work stands still for 1,084 ms | **The checker was wrong.** A put of 41 pieces had a bad key. With a window of 39 bytes and a round trip of 30 ms, one piece was refused at a time, and only memory and completions counted as movement |
| 712549 | `stormy` | `peer_failed` is 12 ms overdue | The origin was paused for 1 s, and then read a report that was 700 ms old. The checker dates the two seconds from 300 ms after that was written, and the origin dated it a little later. The failure was still within two seconds of the reading. Not changed |
| 504593 | `slow` | Work stands still for 1,021 ms | Not found. All that was sent had been applied, and probes were answered. The seed moved with a change to leases |
| 534890 | `slow` | Work waits for nothing but the timer | Not found. The target's lane waited for memory after a landing had ended. It moved likewise |

The ledger now counts it as movement when the origin's floor passes a piece that had cause to be refused. For every other piece the rule is as it was.

The planted bug `duplicate-replies-land-at-once` had gone uncaught by its checker in over 100,000 seeds, since two replies seldom leave a mixture that shows. The ledger now refuses the second copy itself, and catches it by seed 7,178.

With credits, probation and the clear connection, two seeds of the million fail: 712549 as above, and 552320 (`stormy`). There work stands still for 2,104 ms, while several lanes pass only a packet or two at a time. That is in the seed's second run, over a link so slow that a packet arrives every 50 ms or so, behind a queue of 250 ms. Three small operations are moved from lane to lane, each silenced before they arrive, while the link carries what earlier duplicates left in two other sockets. So it is [the standstill on a creeping link](x23-creeping-link-fails-living-peer.md), by a reading of the trace. No dial is at fault, and it is not fixed.

With lists and the cache of connections, those two still fail, and in seed 946989 `peer_failed` is 4 ms overdue.

## Four causes

| Seed | Cause | Fix |
|---|---|---|
| 712549 | The table above guessed wrong. A report that answers no probe is dated by the target's boot clock, which may be slewed by a fifth. The origin allowed a 32nd, so a report of 1,758 ms passed for a later one | It allows what leases do |
| 946989 | A connection with a probe outstanding was lost between 100 ms of silence and the next tick. Nothing had noted that it had been asked, so its redial was excused as a first question that our own thread had delayed | The note is made when a connection that is up closes |
| 65913, `lists` | A stream whose next reference had no room was reported silent, while another's pulls were raising the floor. It lost its work, which was sent again behind later work that had no room either | It is busy for as long as some pull is on time |
| 552320 | A connection that has lost its work goes on sending it. On a slow link that lanes share, such bytes kept the queue full for two seconds | After 400 ms without progress, it is hung up |

The first fix brought out seed 42715, where `peer_failed` came 242 ms early. A report that was dated too early began a new silence, so the probe's answer right behind it was taken for old. That was possible before, from 6.4 s after a welcome. Such a date now only puts the deadline off.

### The stale backlog

One `crawl` seed in 40,000 failed, so the variants were judged by how many came near. Each row is one run of 5,000 `crawl` seeds and 3,000 `creep` seeds.

| A connection that has lost its work is hung up | Crawl: still for 1 s | Train p50, p99, s | Creep: live peers failed |
|---|---|---|---|
| Never | 28 | 5.65, 11.3 | 10 |
| Once all that work is settled | 17 | 5.63, 10.7 | Not run |
| If it has a piece to go | 0 | 5.18, 8.5 | **382** |
| The same, if a question of the last 300 ms has been answered | 24 | 5.49, 10.7 | 10 |
| Of the last 500 ms | 6 | 5.24, 9.4 | 10 |
| **Of the last 750 ms** | 1 | 5.21, 8.5 | 10 |

Behind a queue of seconds, the old connections are the only sign that the peer lives. The chosen rule sends more again (74% of the bytes, against 51%), and replaces a third as many lanes.

Two limits came from tests that it failed. It needs lanes that are known to share a route: on links of their own the backlog harms nobody. And it is off under credits, where 2 of 150 `assault` seeds stood still with it, and none of 650 without.

Standstills in `crawl` come of TCP's random losses, so this makes them rare and does not rule them out.

**Tests.** `AStaleBacklog.*`, three in `Silence.*` and `ALaneWithNoRoomIsBusy...` in tests/protocol, and four named seeds in sim/CMakeLists.txt.
