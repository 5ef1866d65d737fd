# `wait_until` slept on, though its counter had moved

**Status:** fixed.

**Found by** independent testing of [the fix for small puts](small-put-fails-on-a-slow-page.md).

**How it showed.** An add was followed by a put whose page took 5 s to fault in. The counter moved at once, but `wait_until` returned only at its timeout of 3 s.

**Cause.** The doorbell was rung once for all that one read had brought, when the session's lock was let go. The put held that lock while it waited.

**Fix.** A pin under which an atomic has been applied lasts only for further atomics in the same page. Before anything else is touched the doorbell is rung, under the lock. An atomic that is the last of its read is rung for after the lock, as before.

**Cost.** More rings, and a waiter may be woken under the lock. A stream of 64-byte handoffs to a waiter was 12% slower, and adds that each went to another page 14%. Blocks of 2 MiB were no slower.
Those are medians of seven pairs of runs on a busy machine, whose ratios ranged from 0.58 to 1.88.

**Test.** `ASlowPage.ThatTheNextPutMeetsDoesNotKeepTheWaiterOfACounterAsleep` in tests/faults/slow_page_test.cpp, which fails without the fix.
