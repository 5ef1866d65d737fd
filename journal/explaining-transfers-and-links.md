# Explaining a transfer, and checking a link

**Problem.** An independent model could not trace one transfer, and `stile ping` passed a link at a tenth of its rate and one with 2% loss.

## A transfer's bytes by lane

| Option | |
|---|---|
| Count for each operation | Exact, but the protocol would carry a transfer's identity through every bundle. Not built |
| Read the endpoint's totals under its lock, at the start and the end | A caller must not wait for that lock. Not built |
| **The endpoint copies its totals to atomics ahead of each completion** | Exact for a transfer that runs alone. Overlapping ones count each other's |

The first reading was at first taken after the endpoint had accepted the work, and on a busy machine missed a whole transfer. Its pointer took an endpoint from 2,560 bytes to 2,624, until `Partners` gave eight back. The slowest are kept for each minute, so that one bad minute cannot hide later ones for ever, and a quick transfer takes no lock.

**Cost.** The main job gains one load in each issuing call, and one branch for each batch of completions. A transfer reads the clock twice more. One build was timed with the figures and the meter switched off and on, in random order, on 32 quiet Zen 3 cores with a key.

| The sender's CPU time, µs: median and range | Off | On |
|---|---|---|
| A transfer of 2 MiB, 8 in flight; eight runs | 1,793 (1,640-1,950) | 1,760 (1,710-1,950) |
| One of 64 bytes, 256 in flight; six runs | 11.1 (8.5-15.0) | 13.1 (8.0-17.1) |

So a large transfer shows no cost, and a small one's is within these runs' noise. A first table, from three cores that were also compiling, had shown up to twice the CPU time.
Large transfers did become dearer at about that time, [for another reason](where-the-time-goes-on-one-machine.md#two-suspected-regressions).

## A link

The probe uses gets of the directory and calls, so it works against 0.3.0 and needs no memory at the peer. A scratch region would measure faster links, at the price of both.

Loss is not counted under the flood, which overflows any queue, but in a trickle before it. Outward it is TCP's retransmissions less duplicates. Inward only the peer has that count, so it is the number of gaps that TCP saw. A switch's small MTU is sought with single packets of growing size.

**What failed.** The flood's first loop refilled a window that an endpoint's limit on calls never let fill, and so never ended on a link of 2 Gbit/s. The tests' links of 400 Mbit/s had missed that, so one now runs on loopback.
