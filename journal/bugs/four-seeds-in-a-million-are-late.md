# Four simulated runs in a million break a limit on time

**Status:** open. None of them gives a wrong answer.

**Found by** `./dev sim`, after the changes to leases, dialling and references. On d1fd20d7 the million had no failure, but any change to the protocol moves every seed, so it is not known whether these are new.

| Seed | Weather | Verdict | What the trace shows |
|---|---|---|---|
| 504593 | `slow` | Work stands still for 1,021 ms | All that was sent has been applied. Nothing more leaves, though probes are answered every 100 ms |
| 731457 | `stormy` | The same, for 1,084 ms | Small operations are answered one at a time, about 35 ms apart |
| 712549 | `stormy` | `peer_failed` is 12 ms overdue | |
| 534890 | `slow` | Work waits for nothing but the timer | The target's lane waits for memory after a landing has ended |

`stile-sim --seeds 1 --first SEED --trace` replays each. No cause has been found, and no checker was changed.
