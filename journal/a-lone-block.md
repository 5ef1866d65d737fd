# A lone block

**Problem.** One block of 2 MiB and its add took about 600 µs, against 170 for plain sockets on twelve spinning threads. The target is 2.5 times that, with no spinning.

Figures are µs, with a key, between two namespaces with 16 cores each, on a Zen 3 virtual machine. Each run is the median of some 600 blocks, sent one after another.
**Runs of one variant differ by a third**, by where their threads happen to be. The traces and the variants' code were not kept.

## Where the time went

| From the call, in one traced run of each | Before | After |
|---|---|---|
| The caller has woken three threads | 38 | 48 |
| They have signed 256 KiB each, and begin to write | 80 to 122 | 79 to 118 |
| The target's threads begin to read | 160 to 216 | 151 to 195 |
| The writes end | 328 to 464 | 306 to 401 |
| The reads end | 384 to 514 | 360 to 436 |
| The add is applied | 623 | 468 |

(In the second, threads also kept off the caller's cores. Other traced runs ended at 554 to 656.) The target keeps up with the origin, so its wakeups and its checks hardly count. Two things were waste.

**The add took a trip of its own.** The caller shares a block out within `put()`, so the add comes too late to be in that plan. And the block is exactly the opening window, so the add then waited for the block's acknowledgement.
Two earlier attempts had timed the writes, and missed this. Now the small operation behind a bulk put joins that put's bundle, or passes a full window by itself.

**The threads got in each other's way.** On four cores a side, two of the target's three were on one core in nearly every block. On sixteen they were on adjacent cores, and such pairs ran at about half speed.
They are probably halves of one core, which the guest is not told. Now a thread that copies blocks keeps to a group of up to four adjacent cores, which no sibling has.

| Nine runs each, in turn | Best | Median | Worst |
|---|---|---|---|
| Plain sockets | 153 | 170 | 193 |
| Before | 488 | 608 | 670 |
| Only the groups | 524 | 613 | 693 |
| Only the add | 400 | 537 | 578 |
| **Both** | 420 | 464 | 536 |
| ...with groups of two | 423 | 554 | 597 |
| ...also keeping off the caller's group | 418 | 490 | 593 |
| ...shares of 576 KiB, and the rest to whoever is free | 457 | 501 | 559 |
| ...a last write of 64 KiB | 449 | 495 | 549 |
| ...without `MSG_MORE` | 411 | 476 | 571 |
| ...writes of 176 KiB; of 360 | 452; 443 | 530; 500 | 604; 591 |
| ...on six streams | 388 | 421 | 478 |

In an earlier series of three runs, one core for each thread took 510 to 633, since it may be the other half of the caller's. With that, lent pages took 466 to 516, and GMAC in place of UMAC 581 to 606. A fixed third of the cores each took 423 to 436, but could force a thread onto another socket.

**So it takes 2.7 times as long as plain sockets, from 3.6, and the target is missed.** Six streams would just meet it. They were left out because they open only after 16 MiB, so a block that is really alone would never have them,
and its system calls take half as much CPU time again.

## The roofline

One thread signs a third of a block in 105 µs, and the kernel takes 140 more to send it, when its core is warm and not shared. With two wakeups of 45 and the last read, three sleeping streams cannot beat about 360. With `busy_poll` it takes 353.
The rest is the slowest of three cores that have just left their sleep.

## What it costs elsewhere

| Before, and after; three runs each | p99, ms | CPU |
|---|---|---|
| Four seconds of `free` (the groups alone) | 190, 197, 223; 189, 190, 207 | 3.82 to 4.14; 3.94 to 4.01 ms a block |
| `port` | 190, 174, 181; 190, 188, 181 | 18.3 to 20.7; 19.3 to 21.3 s |
| `port` on eight cores, four runs | 217, 191, 196, 207; 201, 184, 194, 189 | 24.1 to 25.8; 24.3 to 25.5 |
| `port`, on eight cores of a busy machine | 242, 253, 184; 391, 245, 255 | 28.6 to 33.5; 31.5 to 31.8 |
| `rails`, likewise | 287, 351, 304; 379, 281, 328 | 29.2 to 30.4; 27.8 to 32.4 |
| `full`, likewise | 3,705, 4,333, 3,641; 3,510, 4,242, 3,695 | 22.4 to 23.5; 22.7 to 25.2 |
| Four seconds of `cores`, likewise on four | 48, 71, 135; 40, 73, 198 | 11.7 to 12.4; 11.5 to 12.3 |

But for the first row, "after" also had [small staging pages](staging-on-a-virtual-machine.md), which were taken out again. With fewer than two cores a lane there are no groups.
