# Waiting for a block's release

**Problem.** A block is confirmed when it is in the receiver's memory. If the receiver then closed its inbox or died, neither end was told that the block was gone.

| Option | Judgment |
|---|---|
| Confirm at release | Deadlocks a program that flushes before its peer receives |
| Add the releases to each answer of the inbox | The answer's 64 bytes are full, and an idle sender gets none |
| A new request to the inbox | It dies with the inbox. A receiver that released everything and closed would look like one that lost everything |
| One number, "all released below" | A block that is held for long would make every later one look lost, and the sender's list would never shrink |
| **A book for each node, behind a service of its own, that answers with bitmaps** | Outlives the inbox. An older node says `not_found`, so no feature bit is needed |

The sender asks while a flush waits, and otherwise once in 64 MiB or 256 blocks, which keeps its list short. Whatever the book has had to forget is answered as unknown, never as released.
A receiver that exits just after its last release would still raise a false alarm, so a close waits up to 100 ms for senders that are asking.

**Buffers.** Python lets go of a buffer once its block is confirmed, and programs rely on that to close a mapping. So keeping them is an option of the outbox. Ids are always kept.

**Checked** with the released build as sender, as agent and as attached program in turn, 3,000 blocks each. The cost is within the last row of [the checksums' table](checksums-in-the-inbox-file.md).
