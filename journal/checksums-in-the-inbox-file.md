# Checksums in the inbox's file

**Problem.** An agent's file had no checksums. With a page zeroed, the next agent gave out wrong bytes, or lost four confirmed blocks, with no error.
And a changed boot id deleted waiting blocks, because nothing could tell whether they were torn.

**Format.** A version 2 would have stopped released programs from attaching to a new agent. A sender's text needs 801 of its 1,024 bytes, so the checks took the last 32, and two words of the header that were zero. The version is still 1, and either release reads the other's files.

**Finding lost blocks.** Blocks are taken in order, so the waiting ones must be exactly those from `taken` to `arrived`. That works on old files too. `taken` may lag by one if a taker died, so the agent now advances it before it clears a slot.
A test that damages every word in turn then found one more hole: one flipped bit made the oldest sealed block look taken. Sealing now makes the count exact.
A killed agent seals nothing, and an independent model that damaged such files lost the oldest block in silence, by any word whose low bits say "taken". So the header now counts the programs that have attached, and a state must name one of them. Damage that writes exactly such a state still looks like a taker that died.

**When to hash.** XXH3 takes 31 µs for 2 MiB in the cache, and 170 µs from memory. The handler holds up its sender's endpoint meanwhile.

Blocks of 2 MiB, 16 in flight, from Python through an agent to an attached program that only releases them. All three shared three cores of a busy machine, with a key. Each row is against the released build, run in turn.

| Option | Released, GB/s | This, GB/s | What it leaves |
|---|---|---|---|
| Only as the agent stops | | Not built | Nothing is checked after a kill, and damage under a running agent is blessed |
| Every block, before its answer, outside the table's lock | 2.5, 2.8, 3.7, 4.2 | 1.9, 1.8, 2.5, 2.2 | [Damage while a block arrives](bugs/damage-under-an-arriving-block.md) |
| **The same, but put off while programs keep up** | 2.8, 3.2, 3.3, 3.4, 3.4 | 2.6, 2.7, 2.8, 3.3, 4.3 | A kill leaves the last moment's long blocks unchecked |

The runs are noisy: the last row's medians differ by 14%, and four earlier pairs by 8%, though only about one block in twenty was hashed. Blocks of 4 KiB, which always are, went at 19,000 to 25,000 a second in both.

In the chosen one, damage goes unseen only if it hits such a block after such a kill. The next agent logs that it has some, and a salvage drops them. With no program attached, or one that lags, every block is hashed before its answer.
A program checks a block only if it has waited for 100 ms: no check covers the time after it anyway.

**A boot in doubt.** The agent refuses to start. A checksum proves a block whole, but not that it has not been received, so to salvage is the operator's choice. A file that shows no waiting block only gets a warning, or every crash would need an operator.

## Every block, and the agent's own copy

The third row did not last. A plain `cp` of a busy agent's file nearly always has records without a checksum, and [restored with wrong bytes](bugs/backup-of-a-running-inbox-restores-wrong-bytes.md).

| Option | Why not, or why |
|---|---|
| Believe such a block only in the very file that the agent wrote, by its inode and birth time | A copy that is restored in place has the same inode. And damage to those blocks stays unseen |
| Refuse to start while one waits | Every kill of a busy agent would need an operator |
| **Hash every block before its answer, and check each as it is taken** | It deletes a class, a timer and two thresholds |

It costs much, since a sender's blocks are hashed one at a time, and by a core that did not receive them. This is one Python sender with 16 blocks in flight, an agent, and a program that only releases them, with a key, on 32 quiet cores. Four runs of each, in turn.

| Blocks a second | 0.4.0 | This |
|---|---|---|
| 2 MiB, by the lanes | 4,900 to 5,230 | 1,900 to 2,150 |
| 2 MiB, by the same-host mover | 3,360 to 4,260 | 1,890 to 2,070 |
| 4 KiB, by the lanes | 9,950 to 11,520 | 9,230 to 10,320 |

The agent's pass [is the limit](hashing-from-memory.md#the-inbox). The other fixes since 0.4.0 left `stile-bench pair` within its ranges, in the same runs: fenced blocks, transfers, an inbox in the process, and small operations.

The counts in the header had no check either. A checksum cannot cover words that several processes change, but the agent knows all of them except a block's state. So it keeps its own copy and [puts the file right](bugs/damaged-inbox-header-skips-blocks-in-silence.md), which costs no block. It does not restore a state: a program may have taken that block a moment before.
