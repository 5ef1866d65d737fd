# An inbox on calls and grants

**The problem.** A receiver of blocks had to keep a ring for each sender, hand out its keys, return credit, and decide what a
counter meant after a reset. With 511 senders and rings of 32 MiB that is 16 GiB, nearly all of it idle. One pool for all of them needs
an answer to "which slot is mine?" that costs no round trip, and a way to take slots back.

## What was chosen

A block is one batch: a put under a grant of one slot, and a call that commits it. Every call says how many blocks are coming, and every
answer brings up to four keys. Blocks are numbered. After any trouble the sender waits for what it has issued, resets if it must, asks how many
have arrived, and sends the rest again. Revocation, a reset, a forgotten endpoint and a replaced inbox all take that one path.

The alternatives below were reasoned about, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| How a held sender hears of a free slot | It polls, after a quarter of the time for which nothing has moved. The slot is reserved for it meanwhile, so asking often gains nothing | A call from the inbox needs an endpoint back to every sender |
| When slots are taken back | Only when a sender that lacks one calls. So the inbox has no thread or timer | A lease with a sweeper would take the spares of idle senders from an empty inbox |
| Threads at the sender | One for the process | One for each outbox is 511 on a node |
| Whether an error sticks | No, and `flush()` reports it | With sticky errors the last block speaks for a train, but one block of a wrong size would stop the rest |
| A NumPy view past the release | It keeps the slot, and a jam raises | Raising at the release breaks every `with` block that leaves an array in a variable |
| Local programs | They ask the agent over a socket, and the bytes are shared | A queue in shared memory must survive a program that dies holding its lock |

## Wrong guesses

- **"A sender is alive while bytes land under its key."** A test let half a piece through on each new connection. The sender wrote the same half for ever,
  and the other sender never got the only slot. Now only a byte further on counts. That could starve a link too slow for one piece a second, so each
  revocation doubles the sender's allowance.
- **"Demand is the last block wanted, less those that have arrived."** A commit is handled when all before it has arrived, so a closed loop of depth 16 seemed
  to want about half of that. Requests now carry the window. It was meant to explain the gap at depth 16 below, and did not: 3,789-5,567 blocks a second
  before, and 5,000-5,649 after, with a faster signature between the two.
- **"A failure that was logged has been reported."** In Python the next `flush()` then succeeded. It now raises too.
- **"An agent always reads its socket."** With the agent stopped, about 280 releases froze a Python program, and each look for a block stopped an event loop
  for two seconds. Releases now queue, and an unanswered question is waited for once.

## Speed

Blocks of 2 MiB a second, on loopback on a 32-core virtual machine, with a cluster key and default settings. Median and range of three alternating runs.
The pair's runs last one second, and the Python row gives the three runs' own medians.

| | Puts and a release | Outbox | Ratio |
|---|---|---|---|
| `stile-bench pair`, depth 1 | 1,446 (1,391-1,499) | 1,373 (1,363-1,434) | 0.95 |
| Depth 4 | 2,897 (2,767-3,202) | 3,068 (2,849-3,240) | 1.06 |
| Depth 16 | 7,284 (6,939-7,534) | 5,028 (5,000-5,649) | **0.69** |
| Depth 32 | 7,357 (6,834-7,415) | 5,541 (3,551-5,850) | **0.75** |
| `bench/python_inbox.py`, depth 16 | 6,839 (5,745-7,218) | 6,071 (5,718-6,818) | 0.89 |
| `replay --check stamps`, eight senders of 2,000 blocks | 9,001 (7,520-9,444) | 9,061 (8,820-9,361) | 1.01 |

The aims were 0.9, and 10,000 a second from eight senders. With eight senders both ways take 41 s of CPU, so that limit is the transport's.
With `--streams 3`, on a later commit, the pair's ratio was 0.87-0.93 at depth 16 and 0.86-0.91 at depth 32. So much of the gap seems to lie in the search for
extra streams. Why that does worse under an outbox was [found later](turns-of-the-lock.md#the-inbox).
