# Running out of memory

**The problem.** Nothing on an I/O thread caught `std::bad_alloc`, so one failed allocation ended the process, and
with it every peer's traffic. A review found it. With an `operator new` that fails on chosen threads, all twelve
tests that were then in `tests/starvation` ended in `std::terminate` at 2fcfc60.

A catch alone would have been worse than the crash. Reading the code for what each allocation interrupts showed:

- the target applied an atomic and then grew the set that records it, so a retransmit would count twice;
- `begin_era` took the new era's number before it allocated the new era's record;
- `ByteQueue` raised its capacity before it had the memory;
- failing an endpoint allocated (orphans, wakeups, completions, the message), and so did `close()`, `~Node`, setting a
  timer, and the destructor that releases the endpoint's lock.

## Options

None but the last was built.

| Option | Why not, or why |
|---|---|
| Allocate everything at start, as TigerBeetle does | An idle peer must cost next to nothing ([what it costs](what-an-idle-peer-costs.md)), and buffers are given back for that reason |
| Make every protocol call all-or-nothing, and retry it | Each of them would need an undo, and so would every later change to them. Nobody could review that |
| Forget the target's session | Simple, but the origin would be told `peer_restarted`, and lose work that the target can well keep |
| Poison the lock, as Rust does | **Chosen.** The guard sees an exception leave, and gives up what may be half changed before it unlocks |

The two ends differ in what must survive. Nothing of an origin's need: it fails, which was already a path that throws away
every lane and every operation. A target's record must, so `apply` makes room first, and all the rest belongs to connections,
which are closed. [threads.md](../docs/internals/threads.md#when-memory-runs-out) has the rules.

**Completions are reserved when the operation is issued**, not retried when memory is back: `close()` promises that they are
all in the queue when it returns, and must not hang. That is one compare-and-swap for each tagged operation.

**The code is `origin_failed`.** `system` says that nothing was issued. `out_of_memory` would have stood in C beside
`STILE_NO_MEMORY`, which also says that nothing was issued; whoever confused them would repeat an add.

**The scheduler's timers** stay a heap with stale entries. It has room for a quarter more entries than there are tasks, and is rebuilt from the tasks when
full, so the usual path is as it was.

## Evidence

- On real sockets, each allocation of a workload is made to fail in turn: 66 to 270 runs for each of ten cases, when first run.
- The simulator fails allocations inside protocol calls, in about one seed in ten. Four planted bugs are caught. The atomic
  that is applied and not recorded showed in only 5 seeds of 100,000, since the record seldom has to grow just then.
- A fifth was not caught in 400,000 seeds: a read that is cut short and does not wake its twin. The next probe wakes it anyway, so
  it only costs time. It has a unit test instead.
- With the real `malloc`: two nodes in one process, `RLIMIT_DATA` lowered and the heap filled in the middle of a train, 200 times. The
  nodes counted 3,256 failed allocations, every accepted add had an outcome, and every reset afterwards succeeded.
- Failing `operator new` was not enough. A `thread_local` with a destructor, added for the checksums, makes glibc call `calloc`
  on its first use, and abort if that fails. The test now fails `calloc` too, and did abort. Threads touch such variables as they start.

## What is left

nlohmann's JSON allocates in its destructor, and the HTTP server is C with C++ handlers inside it. So a control request, a renewal
in etcd or a scrape that meets a shortage at the wrong place can still end the process.
