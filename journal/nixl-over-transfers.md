# NIXL over transfers

No engine could select Stile. A sketch of 64 lines of Python had carried vLLM's cache, but with hand-made rings for notifications, no flow control, and a blocking flush whenever a queue was full.
Two products were wanted from one body of logic: a stand-in for NIXL's Python package, and a plugin for the real NIXL.

## Where to cut

NIXL's own cut is the natural one. `Backend` is what it asks of a plugin. `Agent` is what NIXL does above that: it keeps registrations and matches descriptors with them.
The plugin has only types and status codes, and Python only names and exceptions. None of it is in `libstile.so`.

## Long lists

An engine lists every page of its cache, once for each peer, and then picks up to 120,000 by index.

- Kept one by one, 524,288 descriptors take 12 MiB a peer. `PreparedList` keeps runs of evenly spaced ones, which is one run a layer. NIXL's strided rows are such runs already.
- `Pages` takes 64 bytes for a page that is appended alone, never merges it with its neighbour, and is copied at each post. `PageList` turns descriptors back into a pool and indices: 8 bytes a page, shared between posts, and merged by the transfer.
- Tuples must be read under Python's lock. Giving it up and taking it straight back would not do: CPython's waiter wakes, finds it taken, and starts its 5 ms again. So the reader sleeps for 50 µs after each 32,768 numbers.

`bench/python_nixl.py` measures the calls; [its table](older-figures/layers.md#nixl) is with the other figures.

## Notifications

Stile's have 4 KiB, and those of transfers have no order. NIXL's have any length, and programs that were written over UCX have always seen them in order.

| Option | |
|---|---|
| Refuse long ones | NIXL's own examples send lists of descriptors in them |
| Send fragments as independent transfers, with no thread | The receiver holds fragments for as long as the pages take, and for ever if they fail. Evicting them could lose a message that was reported `DONE` |
| **A queue for each peer, with one notification in flight** | Ordered, small ones share a notification, and a sender has at most one unfinished message. It needs a thread, and moves 4 KiB a round trip |

A message that fits goes in its transfer's own notification, and never wakes that thread. That is the engines' usual case.

## Choices where NIXL leaves one

- **A failed transfer raises.** NIXL documents `"ERR"`, but its binding raises first. A caller that loops while the state is `"PROC"` would take `"ERR"` for success.
- **Releasing a running transfer cancels it and waits.** NIXL 1.6 asks the backend to abort, and its head refuses. LMCache takes a release that returns to mean that the memory is free, and NIXL's destructor ignores a refusal. Waiting is right for all of them.
- **A known name with a new process is refused**, as in NIXL. Replacing it silently would send a late `send_notif` to the successor, and would let stale metadata oust fresh.
- **The deadline is 10 s**, not 2. vLLM 0.10.2 ends at one failed transfer, and SGLang is reported to bar the peer.
- **Requests into the same bytes are ordered**, and a lone notification has a deadline of its own. [Both came later](nixl-order-and-lost-notifications.md).

## What the tests showed

- vLLM gave the right tokens at once. But a scene that asks whether prefill frees its blocks failed: every notification had arrived, and prefill knew none of the requests.
  Decode notifies with its own name for the request, so the client must give both servers one `X-Request-Id`, as vLLM's proxy does. The sketch's experiment had never freed a block.
- The first history through NIXL's calls broke `every_failure_has_its_own_cause` seven times. Each was a cancelled transfer that ended with `peer_failed` in under two seconds, which is allowed if another transfer began the silence.
  Here a `send_notif` had, and the record did not count it as one. `_carriers` in tests/history/nixl_check/check.py now adds those, and the same record then passed. The rule is unchanged, and the plain history has no such records.
- With its progress thread, NIXL's UCX backend (UCX 1.22, TCP) lost its receiver at first contact in two of our first three starts. The kernel logged one of those as a segmentation fault in `libuct`.
- The first long history, which has the timed rules, found a real fault: 1,326 transfers to a dead peer ended late. A message that joined a queue just after a notification had left waited out that one's deadline, and then its own.
  A timer of the queue's own would have had to know, as transfers do, that a full receiver and a stop of this process are not silence. So a queue that stands still for 50 ms sends an empty notification for its newcomers, and they fail when that does.
- With that mended, the same seed met a fault of transfers themselves, since mended there: one that was refused just before an outage said `peer_failed` before its deadline.
  A third run kept every rule but one, which it could not judge: nine transfers were seen to end late, each while its client was kept from running. No long run has yet passed outright.
- A program that posted a write and ended, without checking it, lost most of it and said nothing. NIXL promises no more, but the rest of Stile does. The exit now waits while bytes are landing, and logs what did not succeed.

## Beside UCX

The aim was five times the rate of NIXL's UCX backend, with pages of 32 KiB. **It was not shown.** The only machine that had NIXL was busy, and gave each side three cores.
These are milliseconds for 8,192 pages over three `veth` rails, from C++, with NIXL 1.6.0 and a tuned UCX 1.22 over TCP: the median and range of three alternating runs. Only Stile signs its bytes.

| | 32 KiB, write | Read | 4 KiB, write | Read |
|---|---|---|---|---|
| NIXL with UCX, which used one rail | 151 (112-152) | 135 (135-141) | 77 (73-80) | 82 (80-89) |
| NIXL with STILE | 106 (98-152) | 107 (95-148) | 27 (22-33) | 21 (17-26) |
| Stile's own endpoint | 103 (84-115) | 121 (94-139) | 24 (15-24) | 17 (13-19) |

So it is 1.3 to 1.4 times at 32 KiB, which is within the noise, and 2.8 to 3.9 times at 4 KiB. The plugin is about as fast as the endpoint under it, so any more must come from below, or from more cores.
On an idle machine with 32 cores, nine runs of tests/nixl/run.py's bursts wrote only 3.5 to 4.5 GB/s, and read 3.0 to 3.9. One guess, unchecked, is that such bursts ended before extra streams had been tried.
All these figures are from before [streams followed the load](streams-by-load.md). A second series after that, while 6 to 12% of the cores' time was stolen, was no better.
At 32 KiB, UCX took 150 and 176 ms, STILE 199 and 129, and the endpoint 195 and 171. Only an idle machine with NIXL can settle it.

### On quiet cores, with the roofline

The same, with four quiet cores a side. These are medians of three alternating runs, and every byte was right.

| | 32 KiB, write | Read | 4 KiB, write | Read |
|---|---|---|---|---|
| NIXL with UCX, at the better of two settings | 126 | 155 | 86 | 91 |
| NIXL with STILE | 50 | 51 | 10.0 | 10.0 |
| Stile's own endpoint | 48 | 43 | 9.1 | 7.9 |
| Plain sockets on four threads, which sign nothing | 31 | 42 | 4.3 | 6.3 |

That is 2.5 and 3.0 times at 32 KiB, and 8.6 and 9.1 times at 4 KiB. **Five times is beyond the roofline of these cores:** it needs 25 and 31 ms, and plain sockets reach only 4.1 and 3.7 times.
UCX did not gain from the fourth core or the quiet, so more cores may show it. That has not been run.

In a profile, `stile::nixl` had 0.2% as many samples as the transport's threads, and the thread of transfers 1.6%. The tags took 15%. So nothing is left to gain in this layer.

### Again, for the release

The same at commit 12578b6a, on four cores a side while the rest of the machine was busy. These are medians of three alternating runs, with the range at 32 KiB. Every byte was right.

| | 32 KiB, write | Read | 4 KiB, write | Read |
|---|---|---|---|---|
| NIXL with UCX, at the better of two settings | 154 (140-168) | 197 (196-213) | 91 | 93 |
| NIXL with STILE | 49 (45-83) | 49 (43-50) | 9.4 | 9.2 |
| Stile's own endpoint | 52 (44-55) | 41 (41-45) | 9.1 | 8.0 |
| Plain sockets on four threads | 25 (25-26) | 27 (25-27) | 4.7 | 4.0 |

That is 3.1 and 4.0 times at 32 KiB, and ten times at 4 KiB. **The aim of five is still missed, and the better ratio is no gain of ours:** STILE took as long as before, and UCX longer.
Plain sockets now reach six and seven times, so the claim above that five is beyond these cores did not hold. On four cores Stile copies on three threads, one for each lane, where the sockets have four, and it also signs.
In four runs at a slightly earlier commit, two of the plugin's writes took 170 ms. In those, and in the one of 83, the host withheld a tenth of the cores' time. That was not traced.
