# Faults against lists, weights and drains

**The question.** Do lists of pages, reading ahead, weights, a GPU's pause, drains and direct RDMA keep their promises under faults? An independent model, which wrote none of the code, listed the promises, recorded real processes and checked the records. Its verdicts are model-labelled.

Hosts were network namespaces, with a cluster key and default settings, on four cores of a busy machine. Lanes were cut, reset, disabled, or held and delivered late. Processes were paused, killed and restarted.
Every buffer was spoilt as soon as Stile gave it back, and memory was watched through files, without Stile. Runs lasted 12 to 80 s. They span the commits from d31aa92c to the fixes below. "The release" is d1fd20d7.

## Promises and runs

No run had a wrong byte, a late write, an early signal, a crash or a hang.

| Promise | Run |
|---|---|
| A list that succeeds is all there. A fenced get sees it. No add passes a list with one bad page. Nothing crosses a grant's hole or its revocation | 37,800 trains, transfers and batches, with 83 faults. Pages of 63 to 32,769 bytes, shuffled, repeated or overlapping. With and without movers, and with ranks of the release |
| An endpoint goes on when another release takes its peer's ports | 72 successors, with lists issued before and straight after each reset |
| Reading ahead lands no stale or spoilt source, and nothing ahead of its fence | 112,000 blocks from four reused buffers. Four trains in ten ended in a reset. A debugger confirmed, in one run, that the target read ahead |
| NIXL and Mooncake: success means landed, and a notification comes once, after its pages. Disabling a lane fails nothing | 88,700 transfers, 31 kills, and 742 lanes disabled by the command |
| An inbox gives each block once, and names what was not released | 13,600 blocks, with agents and programs of the release |
| A fetch that succeeds has one offer's bytes. Nothing is read or written after closing | 2,339 fetches, with 149 faults. Two seeds offered different bytes under each version, and receivers cancelled, closed and moved on |
| The outcomes in the manual's table of faults, and its limits | Nine events in a line of five. Empty sets, 262,144 tensors, 4,096 seeds, odd names, ties and timeouts. The table's times were not judged |
| A transfer outlasts a GPU's pause until its deadline. After success or `cancelled`, no copy lands | 25,900 pushes and pulls on the stand-in, with pauses of 1.2 to 5 s at either end, staged and by CUDA IPC |
| A drain fails no accepted work, and a refused call has moved nothing | 16 drains under NIXL's or Mooncake's load, each followed by a kill. Others beside overlapping transfers, a release, an outage, a full inbox and a GPU's pause |
| No label acts on a terminal | Escapes, NUL, format strings and right-to-left marks |
| Direct lanes keep promises 2, 4 and 9 | 1,808 lists and fetches on Soft-RoCE, with 28 faults, revocations and dropped exposures. The cards read 122 MB. One run, with no kill |

## What was found

| Fault | Now |
|---|---|
| A drain of its seed or its own node succeeded, and a running fetch then timed out | Fixed |
| A drain succeeded and dropped NIXL's queued notifications: one of ten arrived. A `WRITE` with a long one landed unannounced | Fixed |
| A drain succeeded and failed Mooncake batches that had ids, but were still in their first round trip | Fixed |
| With CUDA IPC, a pause of just over two seconds at the puller's GPU failed every pull, whatever its deadline | Fixed |
| A Mooncake call to a peer that had drained and stopped took two seconds to fail | Fixed |
| Where only inbound links were shaped, five receivers of weights took 1.2 to 1.8 times as long as one, and once over twice. Shaped both ways, 1.04 to 1.13 | Not traced. Requests may queue behind their source's inbound data |

The first three had one cause: a layer above transfers had accepted work that the drain neither counted nor let pass. Each of the five reproducers failed before its fix and held after it. The runs of lists, reading ahead, weights, NIXL and Mooncake were repeated after the first four.

## The checkers

That of lists caught 32 bytes that were changed on purpose. That of weights caught 78 of 78. An earlier trial, which was to spoil one fetch in twenty, gave no objection and did not record whether it had spoilt any. The others were given no forgery.

That of reading ahead objected twice, to part of a block that had landed before the previous block's add. No fence lies between those two, so the checker was wrong. It now allows that, and also demands that any byte of a block proves the whole block before.
With a fence after each add, the old rule held for 14,000 blocks. Nobody else has reviewed that change.
