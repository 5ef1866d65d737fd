# One thread for references

**Problem.** By reference, an origin should take under 0.09 ms of CPU time for 2 MiB. It took 0.25, [over a third of it in wakeups](page-lists.md#what-was-missed): each lane's thread was woken to write a few hundred bytes.
One bundle for each block had saved that, but left the target one thread to copy on.

**The design.** The block is still shared among the lanes, so the target's threads are as before. But the origin's connections gather on one thread once they have only lent for sixteen turns, and leave it when they copy. A thread that is half full takes no more of them.

Figures are medians of six to eight runs of `stile-bench pair --op handoff --movers`, in random order, on 32 quiet Zen 3 cores with a key. CPU time is ms for 2 MiB, the benchmark's own included. No block was wrong.

| Before, and after | Blocks a second | The worst run | The origin's CPU | The target's |
|---|---|---|---|---|
| Fenced, `--depth 1` | 2,367; 2,460 | 2,167; 2,381 | 0.260; **0.180** | 0.593; 0.588 |
| ...8 | 4,956; **5,700** | 4,412; 5,384 | 0.210; 0.181 | 0.613; 0.596 |
| ...32 | 5,676; **6,668** | 5,348; 6,086 | 0.206; **0.152** | 0.551; 0.539 |
| `--via transfers --page-bytes 65536`, depth 1 | 2,341; 2,417 | 2,237; 2,155 | 0.338; 0.299 | 0.602; 0.605 |
| ...8 | 6,042; 6,557 | 5,752; 6,250 | 0.546; 0.437 | 0.716; 0.699 |

| `python_transfers.py`, GB/s: five runs of three rounds | Before | After |
|---|---|---|
| `put_pages` | 7.8 (7.4-8.2) | 7.6 (6.8-7.8) |
| `push` | 7.4 (7.2-8.0) | 8.9 (7.6-10.5) |
| NIXL's `WRITE` | 6.9 (6.5-7.4) | 8.2 (7.5-8.9) |

**One loss is not traced.** With only one round, which is a process's first half second, `put_pages` did 10.3 (9.0-11.5) before and 7.5 (7.2-7.9) after. Above too, its best round was 9.6 to 12.0 before, and 7.9 to 9.2 after.

## What failed

- **Gathering by itself** gained nothing at depth 8: 5,135 blocks a second, and 0.226 and 0.681 ms. The shared thread's load asked for streams, which gathered there too and were closed again, 43 times in a run in place of 13. Such a connection now reports no load.
- **Gathering a target's connections,** which lend when they answer gets. The target went from 0.42 ms to 0.36, but the puller from 1.39 to 1.64, and the rate from 4,876 to 4,645. That was before the cure above, and was not tried again.

## The aim is still missed

The origin takes 0.15 to 0.18 ms. In a profile on busy Zen 4 cores, a quarter of that is `sendmsg`, which on loopback also does the target's receiving and wakes its thread. Over a quarter is other sleeping and waking, and no function of ours has over 1%.
The target's share beside its copies is unchanged, since it needs its threads to copy.
