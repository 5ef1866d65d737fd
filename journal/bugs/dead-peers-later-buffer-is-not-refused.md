# A write to a dead process's buffer lands in its successor, with no probe

**Status:** open.

**Found by** an independent model that tested Mooncake and names, on 8b727486.

**How it showed.** A peer with a fixed port registers a second buffer after the sender's first transfer. The sender makes 100 more transfers to the first buffer. The peer then crashes, and restarts with the same addresses, as GPU caches have. The sender goes on with the dead process's request. -1 for the first, with "has restarted". The next write, to the second, gives 0 and overwrites 1 MiB of the successor's memory. 4 runs of 4.

**Cause.** The table's edition counts only removals (bindings/python/core/mooncake/table.cpp:114), so the sender never reads it again (stile/mooncake/_process.py:92). `ever_registered` (_process.py:84) therefore lacks the second buffer, and only that set is refused (_peer.py:53).

**Fix.** None was tried, for lack of time.

**Test.** None yet.
