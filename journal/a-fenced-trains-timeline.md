# A fenced train's timeline

**Problem.** After [waking threads early](awake-at-the-fence.md), a fenced train still ran at 0.55 to 0.68 of plain sockets, for 1.35 to 1.5 times their CPU time. The targets are 0.75 and 1.3.
The machine is that of [the lone block](a-lone-block.md). There were three series, each on a fresh machine.

## Where the time goes

| For a block, µs: the range of eight traces | |
|---|---|
| From one add until the next block's two last copies have both begun | 43 to 53 |
| The longer of them | 107 to 152 |
| A block that was ready in its turn | 150 to 200 |
| The 10 to 20% that had a share still to read | 286 to 415 |
| The target's CPU time: reading; checking; the last copy | 450 to 570; 290; 170 to 245 |
| **...and between a last copy and the next read, with no system call to explain it** | **560 to 600** |

The last row is the [shelf's](awake-at-the-fence.md) move of 512 KiB to its start, on each of two threads. It used `std::ranges::copy` from constant bytes, which GCC's library makes a loop over single bytes.
[We had met that before](gets-and-small-pages.md#wrong-guesses). It was 0.28 of the train's 1.5 CPU seconds a GB, and about all that waking early had seemed to cost. It is now a `memmove`.

**That gain was not timed by itself on 32 cores.** On eight, where streams share threads and the move is rarer, five runs each could not tell: `pair --depth 32 --streams 2` took 1.94 to 2.05 ms a block before, and 1.78 to 1.97 after.
Between namespaces it did 5.9 to 7.5 GB/s before, and 5.5 to 7.4 after.

## What did not help

All are from before that fix. Figures are GB/s at CPU seconds a GB, as medians of three or four runs.

| Each by itself | Series 1 | 2 | 3 |
|---|---|---|---|
| Plain sockets | 18.0 at 1.07 | 20.5 at 0.98 | 19.7 at 1.00 |
| As it was | 12.2 at 1.43 | 11.0 at 1.41 | 10.7 at 1.52 |
| Half the window; three quarters | 10.2; 11.6 | | |
| Half as much window again | | 10.8 | |
| GMAC, which is slow without AVX-512 | 11.5 at 1.61 | | |
| Prefetching while signing | 11.8 | | |
| A check that stops as soon as the turn comes | | 10.8 | |
| A stricter rotation | | 11.0 at 1.53 | |
| A shelf for each stream; moving a stream that finds none; at most twelve streams | | | 10.4; 10.3; 10.3 |
| Never giving a core up | | | 10.7 |
| **Lent pages** (`zero_copy = "always"`) | 14.4 at 1.21 (worst 12.0) | 11.6 at 1.25 | |

Lending stays off by default beyond loopback. These namespaces stand in for two machines, and [between machines it cost more](05-lending-pages.md).

**Wrong guess.** That late shares came from two streams on one thread. Every thread had about 9% of its bytes late, even with a shelf of its own. Why is not known.
Blocks that are never late would give 10.5 to 14 GB/s, by the machine. So where plain sockets do 20, the last copy alone keeps the rate under the target.

## The receiving side of `free`

On Zen 5, a block costs the target about 0.4 ms in the kernel's read, 0.15 to check and 0.09 for the last copy. The last two are promise 10, and nothing else there is large. Nothing was changed.
