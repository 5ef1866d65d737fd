# An exit cancelled work that was only waiting its turn

**Status:** fixed.

**Found by** an independent model that tested Python's memory and exits.

**How it showed.** A program issued 4,500 pushes with notifications, or a block on each of 45 outboxes, and ended. The
receiver took them slowly and steadily. After 30 s the exit cancelled the rest: 2,613 and 32 arrived.

**Cause.** The fix of [an exit that hung](x16-exit-hangs-on-a-full-inbox.md) timed each piece of work alone, and one
that queues behind others does not move.

**Fix.** A peer has one clock, which starts again whenever any of the process's work to it advances or ends. Work that
other threads issue later does not count, so they cannot prolong the exit. A turn behind [other
processes](exit-cancels-work-behind-other-senders.md) needed a fix of its own.

**Test.** `test_an_exit_waits_for_work_that_awaits_its_turn` in confirmed_work_test.py.
