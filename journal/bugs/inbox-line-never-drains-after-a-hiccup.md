# A long line made an inbox so slow that the line never drained

**Status:** fixed.

**Found by** an independent model that tested the core under overload.

**How it showed.** 4,000 outboxes offered 1,200 blocks a second. After a pause of 2 s the receiver got 60 a second, for good.

**Cause.** A freed slot lies idle until its sender next asks, and all waiters asked the less often the longer the line was.

**Fix.** A waiter is told to come back by half of the time to its turn, by its place and the line's pace.

**What failed.** The first fix kept the old wait as a ceiling, so any long line still polled 50,000 times a second. That passed on a virtual clock, but on shared cores the polls crowded out the blocks, and the scene stayed at 80 a second.

**Test.** `Slots.KeepUpWithTheirReceiverHoweverLongTheLineIs` in tests/inbox.
