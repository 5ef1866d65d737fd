# RDMA lanes

**The problem.** The three fabric ports are RDMA cards, and sockets stood in for them. There is no card here, only Soft-RoCE in an emulated guest, so this entry has no figure of speed.

## Where a kind of link begins

| Option | |
|---|---|
| `Link` itself is abstract, with a subclass for each kind | Each kind repeats the handshake, the seals and the injected faults, or goes without. Each idle connection gets another allocation |
| **An interface beneath those, `Carrier`** | A kind supplies read, write, readiness and its setup. Signing, encryption, promise 10 and `inject` come for nothing |

TCP is not itself a `Carrier`: its socket is there for every kind, for the handshake and to tell of a peer's death. So TCP pays one test for null in each call.
With that pointer added, `Memory.AnIdlePeerKeepsNoBufferOnAnyLane` failed. A counter beside it was narrowed, so a link is no larger than it was.

## Choices

| | Chosen | Not chosen, and why |
|---|---|---|
| Moving bytes | SEND, between buffers of the connection's | The target pulling by READ saves both copies, but lands bytes that no seal has checked, and needs memory windows, eviction and a model in the simulator. None of it is built |
| Receive buffers | 36 for each connection | A shared receive queue would spare idle connections their 1,152 KiB. But a put that waits for its fence would hold everyone's buffers, or be copied again |
| Flow control | Credit in the immediate word | Leaving it to RNR retries has the card poll a reader that is parked on purpose. With credit, `rnr_retry` is 0, so an error in the counting fails the tests |
| Setup | A thread for each lane; the handshake pauses | Moving a queue pair to RTR can block for a second on ARP |
| Wakeups | A thread for each device wakes the connection's task | A task watches one descriptor, and an epoll set for each connection would triple them. The extra hop is the first thing to measure on a real card |
| No queue pair to be had | That connection uses TCP | Failing it would turn a limit on locked memory into an outage |
| The port is down, or has no GID | The connection fails | It first used TCP here too, and kept it for ever. On InfiniBand TCP takes another card, and on RoCE it may be back a moment sooner. So one flap could end RDMA for good |

## What Soft-RoCE forgives

The code was read again with real cards in mind. Only the rows marked * could be tried here.

| | Finding |
|---|---|
| LIDs | A port that needs no global header must still send one to a virtual function that does. The ends now tell each other |
| Lossless queues * | Every packet went in traffic class 0, which switches seldom keep lossless. There are now `tc=` and `sl=` |
| MTU * | The ends agree on the smaller. A switch that passes less lets handshakes through and drops payload, and **the qualifying command passed**, since the other lanes did the work. A first remedy looked at each lane's total, and passed too: processes on one card had moved 6.2 MiB of 75 on the broken rail. A second looked at each peer, and [failed sound rails](bugs/sound-rdma-rails-did-not-qualify.md). Each lane is now tried alone |
| `fork()` | Our buffers were safe, but before Linux 5.12 the driver's own queues are not. `ibv_fork_init` is now called there |
| Errors * | An error of access read only "Work Request Flushed". A wrong guess was that the true status came later: Soft-RoCE never gives it. A later one is now preferred, and that message names its causes. And an idle origin does not read a link that has no unread bytes, so a failed one would have woken it without end |
| RNR * | Credit bounds messages at 36, the receives posted. No change |
| Overrun | The completion queue has room for every request that can be outstanding, flushed ones too. No change |
| Arming | A ConnectX ignores a request for notice that is made before its last event has been fetched. Each event wakes the task, which then asks again. No change |
| Asynchronous events | A fatal one flushes the receives or silences the lane, and the device is looked up again for each connection. No change |
| Inline sends | Not used, so no card's limit matters. They would save a small message one read over PCIe, which only a card can measure |

## Evidence

The suite of link tests wakes an end only for what it asked for, so a lost wakeup fails it. It passes over TCP and Soft-RoCE.
`stile-bench replay --fabric rdma` on `tests/rdma/trace.csv`, a load chosen before the first run with faults: 151 of 151 handoffs and no wrong block, both with no faults and with 12, which replaced 18 lanes.

With cables pulled, one at a time and then all three, it also did 151 of 151, and 52 MiB of 75.5 went by RDMA. So it did with packets held for 1.2 s and rings of two slots, where 92 duplicates were dropped.

## The history check

It wants a namespace for each node, and Soft-RoCE works only in the first. So each card has a twin there with the same address. The driver's faults go by address, and strike both.

The load was chosen with no faults. At a fiftieth of the usual pace, and again with each node working on only one other, steps took 30 to 70 s. Without the 2 MiB blocks and with shorter bursts they took about 0.1 s, with the guest 78% busy. Half of that pace was taken, and neither it nor a rule has changed since. Every run has seed 1.

| Run | What had changed | The guest's cores waited for the host's | Result |
|---|---|---|---|
| 1 | | Not measured | Promise 6: 53 steps took over 20 s, and 11 failed with no outage. Handshakes kept timing out, and half the bytes took the fallback |
| 2 | Locked buffers are reused, GIDs are read in one call, and setups that are half done go first. Making and destroying a queue pair went from 15-19 ms to 3-6 | 44% of the time | 2 and 6 |
| 3 | The fix for a saturated node's dials | 50% | 13 and 4, all at the node that has one thread |
| 4 | Cores kept free of builds | 14% | Promise 6 kept: the longest step took 3.2 s, and 97% of the bytes came by RDMA. Promise 7 broken three times, by a bug that is not RDMA's: a reset that met a total outage reported an earlier restart again |
| 5 | A reset forgets that a successor has answered | 21% | **Passed**, with every case exercised: 1,400 lanes replaced, and 331 MB by RDMA beside 7 on the fallback |

No run had a wrong byte. The rules that measure time are not applied, since they would measure the emulator.

A sixth run, of the same load and seed, applied those too. It kept every rule but two of them, which four steps broke.
Two were first probes, which took 1.0 and 1.8 s while the emulator was still translating the program. Two met a restarted peer 0.69 and 0.76 s after it began to listen, where 0.65 s is allowed; that peer had itself taken 0.8 s to start.
So `./dev rdma` still leaves those rules out, and only hardware can say whether RDMA lanes keep them.

## A crash of the guest

Once in 16 boots, with two guests of four processors on three busy cores, Linux 6.12 panicked in `rxe_sched_task`. By the trace, a packet was being received for a queue pair that another processor had just freed.
The tests of links destroy queue pairs under fire on purpose. So CI gives their guest one processor, where the two cannot overlap. `./dev rdma` has four, and can still meet it.

Another boot panicked with `int3` in `secure_ipv4_port_ephemeral`, on two processors at once, as the nodes first dialled. The kernel patches that function after its first use, and QEMU seems to have run a stale translation of it.
The guest now dials once while it is otherwise idle. That crash was seen only once, so the remedy is not proven. One boot has since panicked in the same way in `sched_clock_cpu`, before any program ran.

## Wrong guesses

- The first test of held packets delayed one rail, and waited for a put to be reissued. In a minute of handoffs none was, presumably because the origin kept off that rail. It now holds all three, and checks that packets are still queued once the slot has been reused.
- The suite hung over TCP. It had offered a link fewer bytes than that had just refused, which the sealer's contract forbids.
- `AnEndThatHasNoQueuePairToSpareUsesTcpAndSaysWhy` allowed one queue pair a lane, and first waited for RDMA on every rail. Under TSan it timed out in both runs. The likely cause is that a replacement overlaps the connection that it replaces, gets TCP, and keeps it.
  The test now adds endpoints until payload has gone by TCP. Nothing moved such a connection back to RDMA, [until later](bugs/x35-replacement-keeps-tcp.md).
