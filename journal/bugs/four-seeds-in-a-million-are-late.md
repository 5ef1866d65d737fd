# A few simulated runs in a million break a limit on time

**Status:** open. None of them gives a wrong answer.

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

With lists and the cache of connections, those two still fail, and in seed 946989 `peer_failed` is 4 ms overdue. That has not been traced.
