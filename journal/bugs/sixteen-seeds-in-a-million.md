# Sixteen seeds in a million miss a deadline or a sound lane

**Status:** fixed in part. Thirteen are open. They were found by the first million seeds of [the watch](../the-new-search.md). No cause of the thirteen has been established.

**How it shows.** Only the checkers of time object. No seed has a wrong byte, a broken order, a repeated atomic or a late write.

| | Seeds |
|---|---|
| `peer_failed` came about 1,755 ms early (fixed) | 131390, 319880, 853493 |
| It came 102 or 149 ms early | 100785, 714614 |
| It came up to 35 ms later than 2.25 s | 159413, 385649, 462798, 529978, 592862 |
| It came though a lane had been sound for 600 to 826 ms | 337881, 447280, 586514, 883967 |
| Work stood still beside a sound lane, for 1.0 and 1.2 s | 153228, 492618 |

In two of the first three the watch woke an endpoint ahead of its timer, which alone knew that their process had been stopped. It now waits for that timer. In the third an endpoint came to want another process, and lost the signs that it had had. It now keeps them. The three are required tests.

The hundred thousand from 400,001 also broke the bound on retransmissions that slow threads cause, with 46 of 4,415 seeds. The whole million keeps it.

**Test.** tests/known/sixteen-seeds-in-a-million, which is expected to fail.
