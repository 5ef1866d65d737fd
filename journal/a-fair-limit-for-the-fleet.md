# A fair limit for the fleet

**The problem.** A cold train took six to eight times the CPU time of bare TCP, but that limit was a small program of its own. It had one process for each machine, sent the same bytes every time, and checked nothing.
So nobody could say how much of the gap was the harness's, or the price of many processes. **Very little was:** beside a fair limit a cold train still takes 4.7 times the CPU time, and 1.7 times the segments.

Every figure is from three pinned cores of a shared virtual machine. *The base* is b021bca2. *0.4.0* is ea3e00eb's library, linked with the same harness. Unless said otherwise the command is this, in a network namespace:

    stile-bench scenario fleet --ranks 256 --scale 0.25 --seconds 8 --block-bytes 4096 --only control [--via sockets]

That is 9,984 trains, of which 93% are cold. Each rank sends a quarter of what it would among 4,096, so whatever a node pays by the second weighs four times as much here.

## The limit

`--via sockets` replaces a rank's node and endpoints, and nothing else. The rank dials a peer's first lane, sends a header and the blocks, and keeps the connection.
The receiver lands each block in its slot, adds to the counter, and answers with what that held. So the same code fills, checks, times and judges both.

| Choice | Why |
|---|---|
| No thread but the rank's own | It is the least that TCP needs. A one-sided transport must work while its caller does not, so it cannot do the same |
| A timer's descriptor, not epoll's timeout | That may run over by a thousandth, which is 200 µs between two trains |
| One read for a header and what follows it, and none to learn that the socket is empty | A copy of 16 KiB should cost less than a call. Neither this nor the last was timed by itself |
| No TCP Fast Open | It needs a system setting on the receiver, and a cookie from an earlier meeting |

| Three runs each, and five of the first | CPU time a train, ms | Segments | Median, µs |
|---|---|---|---|
| **As it is** | 0.157 to 0.180 | 5.78 | 144 to 168 |
| Without `TCP_DEFER_ACCEPT` | 0.160 to 0.182 | 5.78 | 148 to 164 |
| ...and without `TCP_QUICKACK` off, so the handshake's last ACK goes alone | 0.157 to 0.184 | 6.72 | 140 to 164 |
| With the system's BBR, for Reno | 0.153 to 0.185 | 5.78 | 144 to 176 |

Only the segment shows. Stile saves the same one. Deferring the accept should save a wakeup where the data is a round trip behind, which loopback cannot show.

## What fairness alone changes

Three namespaces on a bridge, with an MTU of 60,000. Each sends 625 trains a second, from one process or from 128 ranks. Three runs each, in turn.

| | CPU time a train, ms | Segments | Datagrams | Median, µs | p99, ms |
|---|---|---|---|---|---|
| The old limit | 0.153, 0.166, 0.161 | 7.0 | 0 | 685, 752, 690 | 27, 25, 16 |
| **The fair one** | 0.195, 0.214, 0.167 | 5.9 | 0 | 188, 256, 196 | 1.0, 0.4, 0.3 |
| The base | 0.92, 0.92, 0.87 | 10.0 | 1.1 | 1,347, 913, 849 | 23, 17, 14 |

Fairness takes the ratio of CPU times from 5.7 to 4.7, at the medians. **We had guessed that it would flatter Stile all round, and it does the opposite for time and segments.**
The old limit looked for due trains once a millisecond, so half a millisecond of its median was its own. Its tail was not traced.

## A cold train, counted

Times are the median of five runs in turn, with the range. Calls, wakeups and allocations are of one run, in which the ranks' host was stopped so that only they were counted.

| For a train | The limit | 0.4.0 | The base |
|---|---|---|---|
| CPU time, ms | 0.167 (0.157 to 0.180) | 0.79 (0.74 to 0.82) | 0.78 (0.73 to 0.83) |
| Median, µs | 160 (144 to 168) | 721 (673 to 753) | 721 (673 to 785) |
| p99, ms | 0.32 (0.24 to 0.59) | 6.5 (5.5 to 11.0) | 6.3 (6.0 to 8.0) |
| With `--hot-receivers`, 83% cold: CPU time; median | 0.169; 164 | 0.75; 673 | 0.74; 673 |
| Crossings of a cold one, until its data lands; until it is confirmed | 3; 4 | 7; 8 | 7; 8 |
| Its segments | 6 | 10 | 10 |
| Dials | 0.93 | 0.97 | 0.93 |
| Control frames | 0 | 3.1 | 2.9 |
| Context switches | 3.2 | 18.8 | 18.5 |
| Wakeups by another thread | 2.1 | 11.6 | 11.0 |
| System calls | 15.5 | 110 | 106 |
| Allocations; the KiB that they ask for | 6; 0.4 | 117; 76 | 118; 75 |
| Page faults | 0.5 | 4.8 | 4.9 |

Stile's switches were 16.6 in other runs. Its ten segments are the SYN and its answer, then 40, 104, 904 and 472 bytes of handshake, the data, an ACK, the result and a delayed ACK.
In a profile the I/O threads have 84% of the base's time, and the watchdog 5%. The other 11% is the harness, with the calls that it makes.

Two things showed that were not looked for:

- **The p99 is a herd.** Every 250 ms the I/O threads of all ranks wake together, and switch 300 to 400 times in 5 ms, where the usual is 96. `trim_time()` rounds to that grid, on a clock that the whole machine shares. That this is the whole tail is inferred: no run was made without it.
- **Loopback hides a datagram.** Between namespaces each first contact also knocks at its peer's fallback lane, from a new socket.

## What the connection costs later

One run each, less a run with one train for each rank. A node then has 72 connections, in and out. To close them, every second rank was killed.

| | The limit | 0.4.0 | The base |
|---|---|---|---|
| The processes' memory for a pair, KiB | Too little to see | 13 | 14 |
| CPU time in the 3 s after the last train, µs for each node | None | 470 | 480 |
| Then idle, µs a second for each node | None | 18 | 14 |
| Segments, idle for 8 s | 0 | 0 | 0 |
| Closing: µs at the end that dies; at the end that is told | 20; 35 | 27; 58 | 23; 56 |
| ...segments | 3.0 | 1.5 | 1.5 |

So neither changes the ratio much. Stile closes with a reset. Its keepalives begin after five minutes, and were not measured.

## Does the benchmark measure the right thing?

- **Set-up pays for no part of a first contact.** Only a host's directory node looks anything up, in another process, started after the ranks. A rank is given its peers' four addresses and their handles, and meets none before its first train.
  So the lookup that a real program needs first is in neither column. A node's first train, which starts threads, is counted: about 2 ms.
- **CPU time is the ranks', from 20 ms before the first train until the host's last has ended.** It leaves out starting, closing, the host's own process, and trimming after the last train, which is 2% here.
  A host that waits in vain for a block counts up to ten more seconds, in which an idle node uses almost nothing.
- **Every train was issued 50 µs late,** by the timer slack of the rank's thread. Without it the base's median was 689, 737 and 737 µs, for 769, 785 and 801.
- **Beacons** were up to 5,080 datagrams a second from each of 128 hosts, beside 3,600 segments of the limit's. A run without an outage can now have one a second.
- Filling and checking are under 1% of the base's profile, and the harness neither polls nor spins. `--waits` costs less than the runs differ: 0.71 to 0.86 ms.
