# Sixteen seeds in a million miss a deadline or a sound lane

**Status:** fixed in part. Four are open, and a fifth has come. They were found by the first million seeds of [the watch](../the-new-search.md).

**How it shows.** Only the checkers of time object. No seed has a wrong byte, a broken order, a repeated atomic or a late write.

| | Seeds |
|---|---|
| `peer_failed` came about 1,755 ms early (fixed) | 131390, 319880, 853493 |
| It came 102 or 149 ms early ([fixed](lost-lanes-took-their-signs-along.md)) | 100785, 714614 |
| It came up to 35 ms later than 2.25 s | 159413, 462798 (fixed); 385649, 529978, 592862 |
| It came though a lane had been sound for 600 to 826 ms (fixed) | 337881, 447280, 586514, 883967 |
| Work stood still beside a sound lane, for 1.0 and 1.2 s | 492618 (fixed); 153228 |

In two of the first three the watch woke an endpoint ahead of its timer, which alone knew that their process had been stopped. It now waits for that timer. In the third an endpoint came to want another process, and lost the signs that it had had. It now keeps them. The three are required tests.

| Seeds | Cause |
|---|---|
| 159413, 462798 | An endpoint took 100 ms, and not 125, off a handshake's overtime for a first question that was presumed |
| 586514, 883967 | The target had been replaced, so its answers were no signs, and only a handshake could tell. Each that stalled was given 500 ms or more of the two seconds. It now has eight round trips, or up to 250 ms |
| 337881, 447280 | They look the same, but were read less closely, and earlier changes had already moved them |
| 492618 | A pause of the origin's was taken for a round trip of 100 ms, and a lost step waited eight of those. It now goes by its own lane's answer |
| 385649, 529978, 592862 (open) | The origin is stopped when its two seconds are already over. The excuse moves its start, so the last call is made anew, on top of overtime that has been spent |
| 153228 (open) | Work stays on a connection that has been mute for 3 s, while three others answer. By reading, [the budget for repeats](../a-budget-for-repeats.md) refuses to move it |

The fixed ones are required tests. Changes to the search move the faults of every seed, and in the whole million one other has taken a place. In 686761 work stands still for 1.3 s, which is not traced.
Seeds 1003509 and 1052796 stand still for a second, and did before too. Each has a pause of 100 ms that passes for a round trip, so that mistake is cured only where the step's own lane had answered before it.

The hundred thousand from 400,001 also broke the bound on retransmissions that slow threads cause, with 46 of 4,415 seeds. The whole million keeps it.

**Test.** tests/known/sixteen-seeds-in-a-million, which is expected to fail.
