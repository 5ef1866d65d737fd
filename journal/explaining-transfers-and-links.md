# Explaining a transfer, and checking a link

**Problem.** An independent model could not trace one transfer, and `stile ping` passed a link at a tenth of its rate and one with 2% loss.

## A transfer's bytes by lane

| Option | |
|---|---|
| Count for each operation | Exact, but the protocol would carry a transfer's identity through every bundle. Not built |
| Read the endpoint's totals under its lock, at the start and the end | A caller must not wait for that lock. Not built |
| **The endpoint copies its totals to atomics ahead of each completion** | Exact for a transfer that runs alone. Overlapping ones count each other's |

The first reading was at first taken after the endpoint had accepted the work, and on a busy machine missed a whole transfer. Its pointer took an endpoint from 2,560 bytes to 2,624, until `Partners` gave eight back. The slowest are kept for each minute, so that one bad minute cannot hide later ones for ever, and a quick transfer takes no lock.

**Cost.** The main job gains one load in each issuing call, and one branch for each batch of completions. A transfer reads the clock twice more. Old and new were timed in turn, four times each, with a key, but on three cores that were also compiling, so this bounds little. In a profile of all three jobs, no new function had over 0.2% of the samples.

| CPU at both ends, µs | Before | After |
|---|---|---|
| The main job | 921 to 1,184 | 1,026 to 1,519 |
| A transfer of 2 MiB | 552 to 1,238 | 1,211 to 1,654 |
| One of 64 bytes, 256 in flight | 1.6 to 2.9 | 2.9 to 6.2 |

## A link

The probe uses gets of the directory and calls, so it works against 0.3.0 and needs no memory at the peer. A scratch region would measure faster links, at the price of both.

Loss is not counted under the flood, which overflows any queue, but in a trickle before it. Outward it is TCP's retransmissions less duplicates. Inward only the peer has that count, so it is the number of gaps that TCP saw. A switch's small MTU is sought with single packets of growing size.

**What failed.** The flood's first loop refilled a window that an endpoint's limit on calls never let fill, and so never ended on a link of 2 Gbit/s. The tests' links of 400 Mbit/s had missed that, so one now runs on loopback.
