# What a peer can make large

**Problem.** An outside review had one member send the same thousand early operations 600 times. All were held, in a heap. It then sent 400 operations with a wrong
key, each below the last, and every rejection rebuilt the heap under the session's lock with a region pinned: `revoke()` took 16 s, and an honest peer failed.
Six endpoints that filled the node's 256 MiB and hung up kept it until they were forgotten.

## Held operations

**Copies.** The first copy of a number to arrive in full is the one that counts; `is_wanted` is false for the rest. It is tempting to drop only the copies that are
*early*. But then a put can be discarded up to its middle, become ready, and have its end written and acknowledged. So "not wanted" must never turn back into "wanted" while a
connection is open. A copy can still be staged in full during the last read of its twin; the held one is then discarded.

**The container** must find a number, give what is ready, and discard from a number up. Millions of instructions, under callgrind, for 100,000 small fenced handoffs between
an `Origin` and a `Target` with no sockets, the first bundle of each 2,000 arriving last:

| | |
|---|---|
| The heap | 309 |
| A tree by number and another by barrier | 389 |
| One tree by number | Not tried: a held release would keep what follows it waiting |
| **Two trees by number**, one for operations that are their own barrier and one for the rest | 281 |

In each of the two, an honest origin's barriers rise with its numbers, so only the first entry need be looked at. With nothing out of order the count is 162.3 against 161.7.
2,000 rejections above 50,000 held operations cost about 1,800 times the CPU time that they did above one. The test allows 30.

**Dropping them** when the last connection ends is safe: none is acknowledged, and each is in a flight of a connection that the origin will lose too, or is an orphan already.
Dropping them when *any* connection ends is not, and is a planted bug. A machine that vanishes ends no connection until TCP's keep-alive does, after six minutes.
So the sweeper hangs up on an endpoint that has held something at the same floor for two sweeps in a row.
At first that also started the 40 s after which a session is forgotten. A process that is stopped in mid-train had something held in one stop of two to eight,
and after 75 s it failed with `peer_restarted`, though its peer was well. So an endpoint that is hung up on is now remembered for ten minutes more.
The simulator now requires that nothing is borrowed once every origin has left. That at once found a loan that was kept when the allocation after it failed, in 190 seeds of a million.

**Fairness.** A peer may borrow no more than it leaves free. A fixed share would be too small for one peer alone, or too large for several. The same rule for each *endpoint* fails: each new one
takes half of what is left. An account for each source address would be harder to forge than a name, but a peer has one on every lane, and nodes on one machine share theirs.
A member that lies about its name still gets everything; members cannot be told apart.

## Everything else that was looked at

The bounds are from reading the code. The window is 65,536 operations.

| Work | Bound | |
|---|---|---|
| `SequenceSet`: applied numbers at both ends, flushes, orphans | Was a vector of up to 32,768 ranges, so one operation or one range of a lying ack could move 512 KiB, thousands of times in one read | **Now a tree.** A full one takes 1.5 MiB |
| `Roster::describe` | Waited for every session's lock in turn, holding the lock that each new connection needs | **Copies its lists first** |
| Forgetting sessions | Freed all that were due, in one turn, under the roster's lock | **One at a time, outside the lock, a millisecond a turn** |
| One call of `advance` | What has been read: 64 KiB and the rest of a frame, 5,500 operations at most | |
| Gets of 64 KiB in one bundle | Stops at 256 KiB of replies | |
| Applying held operations | 1 MiB, or 1,024 of them, a call | |
| A new era, a rejection, the last hang-up | Frees a window at most, and each entry only once | |
| Fetched values behind an unconfirmed one | Those within a window on either side of it: 2 MiB, copied once to each new connection | |
| Channels of a session | Two open ones a lane. Closed ones stay until their task's next turn, and each costs the peer a handshake. A hello and each read look at all of them | |
| Pins | One read and the calls around it, so all of the above | |
| Acks | 256 KiB a read, 16,384 ranges | |
| `is_settled` of a flight | One bundle, 2,733 operations, for each lane and read | |
| `skip_settled` | For orphans, each number once. For a lane's report, the window, once for each probe that *we* sent | |
| `Origin::describe` | Twice the window | |
| Lane news | The number of watchers, each with a bounded queue | |
| The scheduler's timers | A task adds one only if it is earlier than the one it has | |
| The region table | Prefers readers, who hold it for one hash lookup. With the default of three I/O threads a writer soon finds a gap. With dozens, all resolving wrong keys, it might not | Left |
| Lists of sessions: the sweeper, snapshots, the cap on connections | Copied under the roster's lock, and a member can open any number | Left: forgetting sessions early would fail honest peers |
| Page faults of small puts and atomics | They happen under the session's lock, once for each page | Left: it is the owner's memory that is slow |
