# Whose key it is

## The problem

[An index stands for one process](an-index-is-a-process.md). A block with Y's key, by an index of X, failed, and a fenced signal by Y's index still landed.
Only its key tells such a block from one for a dead X, which must not delay or cancel Y's fences. The provider always makes the keys: it refuses a program that wants its own.

## The options

The last was built first. The third has [replaced it](#asking-the-fences-process).

| Design | Result |
|---|---|
| Make t bits of a key a hash of the rest and the owner's incarnation | Every member knows the incarnation, so a guesser skips the keys that fail the test, and 64 - t secret bits are left. It also stays a guess: one of X's keys in 2^t passes for Y's too, and must then either stop a sound peer or let a signal pass. With t = 16 and 512 peers that is one key in 128 |
| A longer key, with its owner in it | `fi_write` takes 64 bits. Longer ones need `FI_MR_RAW`, which shuts out programs that do not offer it |
| Before a fence, ask Y about the untried keys that are outstanding elsewhere | The key itself gives Y a third node's memory. A hash lets Y guess at it with no round trip, and Y must remember every key that it has ever closed. Sound programs would pay a round trip |
| Give `-FI_EAGAIN` until the index's process has confirmed the key | This does close it. But every first use of a region is refused and costs a round trip, and a wrong key has no error entry. Programs written against 0.2 do not retry a first write |
| Cancel fences behind any untried key that fails | Built for 0.2, and undone: a first write to a dead peer stops all the others |
| A key that Y accepts is Y's | It is exact, sends nothing and waits for nobody, but knows only keys that Y has been sent |

## The first rule

A fence for Y is cancelled if another process has unfinished or failed work with a key that has worked at Y, or that is on its way to Y, up to and including the fenced operation.

The second half looks like a guess, and is not. If Y accepts the key, the other work is sure to fail. If Y rejects it, the fence fails anyway. So nothing need wait for the answer.

## What that left open

Take two runs. In each, a block with a key that is new to the origin is accepted by X's name, and X is silent. In one the key is X's, and in the other Y's. The signal must land in the first and not in the second.
If keys are uniformly random, the origin sees the same in both. So a design must give up one of three things: that a key says nothing (the first two rows), that Y hears nothing of others' keys (the third),
or that a name takes work at once (the fourth). Each would cost every sound program, to protect one that has sent a block to the wrong process and has an error entry for it.

## Its tests

The model no longer excuses a stray write whose key is the fence's, or has worked at the fence's process. It allows a fence to be cancelled for another process's failure only if that write's key was sent to the fence's process too.

Built with clang, the model draws other programs, and its seed 124 then failed: a fenced write was cancelled, and no earlier one had failed. That write was itself the stray one of two unanswered writes with one key, so it could never have landed.
The provider could tell which is stray only by waiting for another process. So the model allows that cancellation, for a write that may be misdirected.
With the rule taken out, 342 of the 3,000 seeds with turned relays break.

One case was still worse than in 0.2: a turned relay, and a key that Y has never been sent. 0.2 stopped that signal by waiting for the relay, and so let a dead peer stop every fence.

## Its cost

Three hash lookups for each operation, and an entry for each remembered key. Five alternating runs of small handoffs on an overloaded machine could not resolve it:
6,329-10,888 a second without the rule (median 7,619), and 5,797-9,352 with it (7,625). It has yet to be measured on a quiet one.

## Asking the fence's process

The open case was a counter that announced a lost block, so one of the three had to go. The simplest rule, to wait for every untried key and fail with it, breaks a promise of 0.2:
a first write by a dead node's name holds up nobody. Waiting only for relays is 0.2's rule, and misses an address that moves. Refusing first uses breaks released programs. That left asking.

A key is *on trial* at a process from its first use until that succeeds, or its error is cleared. A fence notes the other processes' trials when it is posted.
It passes one whose key has since worked there, or which its own process disowns. For any other it waits, and is cancelled if the trial fails.
No address, lane or order of events is judged. The table of owners, users and disputed keys is gone.

| The objection | The answer |
|---|---|
| Y gets a third node's key | It gets a hash, salted with its incarnation. A search takes 2^64 hashes over the number of keys: no less than forging as many 63-bit incarnations. It is still a new offline attack for a member, and the manual says so |
| Y must remember every key that it has closed | A Bloom filter of 128 KiB never forgets. An exact set of live keys would let a signal pass if the region were closed just after the block was sent |
| A filter has false positives | A claim only makes the fence wait for the trial, so nothing fails unless something else has. A full filter degrades to the simplest rule above |
| Sound programs pay a round trip | Only at a fence behind another peer's unanswered first use of a key. An operation now makes one hash lookup, where it made three |

Two designs were dropped on paper. A filter that peers read as a region needs no handler, but lets them test guessed keys offline. A 20-bit hash keeps the filter small, but gives away 20 bits.

The fence keeps the trials that it noted. If it looked them up when Y answered, the program might by then have read X's error and called `fi_enable`, and a signal posted before that would land.

The question goes behind a get that names the process. As a bare call it was refused, unsent, for a successor that had only one of the old lanes.

A wrong guess: that only fenced operations need ask. Once the model excused no write with a real key, 162 of its 3,000 seeds with turned relays failed, the shortest because a *fence* had gone astray,
and plain work by Y's index passed what was ahead of it. So every operation checks the trials that have a fence behind them.

The model has one excuse left. A write whose key is nobody's, by an index that may stand for another process, is for no process, and stops only its own index.

| Before | Now |
|---|---|
| `TurnedRelay.AFailedBlockStopsASignal…`, `.AndThoughItWasGivenBeside…` | 0.2.2's scenes and assertions, with a key never used. They also look at the block's bytes, and recover |
| `TurnedRelay.ABlockWithAKeyNeverSentToItsOwnerStopsOnlyASignalByItsOwnIndex` | `.ItStopsASignalByItsOwnIndexToo`: no byte changes |
| `MovedAddress.ABlockByTheOldNameWithAKeyNeverSentToItsOwnerStopsNoSignal` | `…StopsItsSignal`, and two more: a stalled address, and 301 keys |
| A stray block's entry and its signal's, in either order | The block's comes first |
