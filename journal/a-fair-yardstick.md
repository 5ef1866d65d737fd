# A fair yardstick

**Problem.** Stile's worst figures came from a shell script that shaped links and ran one process for each node. It could not give a lane its own link,
and it held Stile's CPU time against plain sockets that did less: they checked a block once and not twice, and filled one hot buffer.

## Where the harness's CPU went

We expected polling: nudges every 50 ms, timers, a thread that watches counters. `perf record` of `fleet` on 8 nodes at 300 Mbit/s, load 0.85, buffers
of 5 ms, from the first fill to the last check, says otherwise. These are shares of all samples in one run each, on a machine busy with builds, before any change to the protocol.

| | Before | After |
|---|---|---|
| Stile's I/O threads | 83% | 90% |
| The harness | 17% | 10% |
| ...zeroing pages for a pool of sources that had to grow | 6.7% | under 0.1% |
| ...filling and checking | 3.9% | 4.1% |
| ...the rest: wakeups, issuing calls, the parent | 6.1% | 6.2% |

Nothing spins. A sender nudges only when it has nothing in flight, which on a slow network is almost never. The waste was a guess: the pool was paged in for trains
that hold their sources for 100 ms, and here they hold them for seconds.

Giving plain sockets the same pool would have made that cost equal, and so fair in one sense. But it was over two fifths of all that the sockets used, and a constant added
to both sides pulls any ratio toward 1. So both now page in up to 256 MiB before the clock starts, wherever the network is not loopback.

## What plain sockets do now

They fill as far ahead from the same pool, keep a block until its receipt, and check a slot twice. They had also been using Reno while Stile used CUBIC, since the benchmarks'
sockets choose it whatever the system's default; now both use CUBIC. The old and the new, run at the same time, used 5.1 and 5.2 s of CPU, and switched context 152,000 and 168,000 times.
An earlier pair of runs, one after the other, had given 5.3 and 7.5 s: on a shared machine only figures from the same moment compare.

They check in the thread that receives, where Stile's side wakes a crew. That is left in their favour, since the crew is what keeps `seen_us` exact.

Over a link for each lane, they have a thread for each link. One thread that wrote pieces to the links in turn would have been shorter, but a retransmission timeout on
one link would soon idle the other two, and a weak yardstick proves nothing.

## Namespaces

The parent makes them and holds only their descriptors, and a node enters its own after `fork`. So the one supervisor, ledger and clock serve here too, a crashed node comes back
at its address, and nothing has a name that could be left behind. `scenario lanes` uses the same network and not a shaped loopback, so that loss can be of single packets:
it turns segmentation offload off for that one link.

Two first attempts there were wrong. With offload turned off at the card, a lane that had lost 1% of its packets took 2 s, and another time over 5 s, to be in full use again;
a connection remembers its card's limit, so it is now turned off at the switch. And the test that a run cannot beat its links failed by a factor of a hundred, with only
the fallback's link left unshaped. The run with three unequal lanes now has no fallback, and the others say what it carried.
