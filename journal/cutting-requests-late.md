# Cutting requests late

**Problem.** `queue_depth` counts requests, but each was cut into 64 KiB pieces of 72 bytes as it was issued. A full queue of 16 MiB puts to a
stalled peer was 33 million pieces: an outside test saw 2.5 GiB, and another peer delayed by 0.7 to 2.1 s while an I/O thread cut them and later failed them one by one.

**Options.**

| | |
|---|---|
| Count pieces against `queue_depth` | A put of 8 GiB could never be issued, and the key would change its meaning. Not tried |
| Keep only requests, and compute a piece whenever it is looked up | The least memory. But every lookup becomes a search, for small operations too, and a get's pieces each need a flag. Not tried |
| Cut as far as the window of 65,536 operations | Needs no new figure, but is 4.5 MiB for every stalled peer with 4 GiB queued. Not tried |
| **Reserve the numbers at issue, and cut 1,024 ahead of what has left** | 72 KiB. Barriers, flushes and the wire are as they were |

What fails before it is cut is never cut: it is retired as one entry, and its numbers are skipped.

**Memory.** The heap's growth with 4,096 puts or gets of 16 MiB queued, or one of 64 GiB, was 80 to 88 MiB. The test now allows 4.

**Small operations** still go straight into the ring of pieces, unless a large request is ahead of them. Instructions under callgrind, for 100,000 fenced handoffs of 64 bytes
between an `Origin` and a `Target` in one thread, with no sockets: 161.7 million before. The first version built the entry and then chose its ring, which copied it
twice: 167.1. Building it in place: 162.7.
