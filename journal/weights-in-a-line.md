# Weights go along a line

## The problem

An independent model that tried Stile as a new user sent 2 GiB to six nodes in 35 s, with a push to each. Its own chain of relays took 7 s, and stranded everyone behind a relay that it killed.
The aim was 64 receivers within 1.3 times one receiver's time, and 1.6 with a tenth of them killed, with no change to the protocol.

When all links are alike, that needs every link out to be busy with useful bytes for over three quarters of the time.

## Options

| | |
|---|---|
| Direct reads of the seed, as checkpoint-engine makes | Built, as the benchmark's baseline. The time grows with the fleet |
| A tree | Not built. With two children each, it takes twice as long |
| A mesh with a bitmap of chunks, as in BitTorrent | Not built. It has no delay that grows with the fleet, and needs no rules for slow relays. But each chunk is announced to several neighbours, and several flows share each link. Messages turned out to be most of the CPU time even with one neighbour |
| **A line, in which each member pulls a prefix** | Chosen. A member's state is one number, any member with more can take a dead one's place, and each link has one flow |
| A line that pushes | Not built. It would spare each hop the announcement and the request, and so perhaps two thirds of its delay. But receivers would have to grant and revoke writes for each source. It is the first thing to try for small sets |

At first no content was hashed, since on a GPU that takes a kernel or a copy. [Now it is](weights-that-change.md), and an offer is [known by it](weights-by-content.md).

## What failed

The trials below had links of 20 or 40 Mbit/s, shaped as under Measurements, and one run each.

- **A window of 128 KiB,** in reads of 16 KiB. One receiver filled its link, but the head of a line of four got 55% of it (9.0 s for 24 MiB, against 5.0 s on the wire). A relay's requests wait behind what it is sending, so its round trip is far longer than a lone receiver's. With 512 KiB it took 6.0 s, and 0.40 s of CPU time where it had taken 0.95. With three or four reads of 64 KiB in the window, the end of a line of twelve took 15 s, against 8.5 s with eight.
- **Looking around after 1.5 s without bytes.** A line of 64 takes longer than that to fill, so its end walked the line, found nothing, and became guests of the seed, which all but stopped the head twice. A starved member now waits 5 s, and a search that leads to a place in a line is content with it.
- **Repeating the trial at the seed,** with a backoff. Each took about 0.3 s from the whole fleet. A trial that is much slower than the line proves that the seed's link is full, so now there is one.
- **Gaps at the head.** With no link idle, queues never drain, and each member falls about six reads behind the last. A fixed pace 9% under the link's cut the delay of a hop from 95 to 57 ms in a line of twelve. Made general, as a gap of a sixteenth of the time, it cut the delay of a line of 64 from 10.2 to 6.1 s, and cost the head 3.0 s: 38.3 s against 39.4 for 64 MiB. That was not worth a rule.

## Measurements

From `bench/python_weights.py`, with a cluster key, 300 tensors of uneven sizes, and every byte checked. Each node is a process in its own network namespace. It has one lane, shaped to 20 Mbit/s each way by a token bucket with a plain queue. All share three cores of a busy machine, which 64 receivers keep well over half busy. Nothing has run on real cards, or with a real GPU.

| 128 MiB | The last receiver, s, in three runs | Against one |
|---|---|---|
| One receiver (53.7 s on the wire) | 54.5, 54.5, 54.5 | |
| 64 | 65.3, 65.8, 69.2 | 1.20 to 1.27 |
| 64, of which six are killed at random times | 65.5, 66.4, 66.2 | 1.20 to 1.22 |

The first receiver of the 64 took 55.5 to 57.4 s. **The rest is the line's delay, about 10 s or six reads of 64 KiB a hop, and it does not shrink with the set.** For 64 MiB, one run took 39.4 s, which is about 1.44 times one receiver's time and misses the aim. With six killed that took 38.3 s.

These had one run each, and several ran side by side:

| | s |
|---|---|
| 4 MiB to eight, by direct reads (1.7 s on the wire for one) | 13.8 |
| The same by a fetch | 2.8 |
| 1 MiB to 64, by direct reads (0.42 s on the wire for one) | 36.1 |
| 16 MiB to one | 6.8 |
| 16 MiB to eight | 8.3 |
| The same for the others, with two stopped | 8.5 |
| With one at a tenth of the rate, both ways | 9.0 |
| Only inwards | 9.4 |
| Only outwards, in three runs | 15.4, 9.5, 9.0 |

The run of 15.4 s was not traced. A relay that is slow outwards may win a trial of its own as its follower leaves it, and so get ahead again.

Unshaped, 512 MiB to one receiver on loopback, with the time to connect and register, in three turns:

| ms | A fetch | Plain pulls |
|---|---|---|
| With the same-host mover | 43, 47, 43 | 41, 42, 48 |
| Over TCP | 112, 105, 97 | 111, 124, 112 |
