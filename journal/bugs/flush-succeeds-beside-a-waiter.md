# Python's `flush()` succeeded for a lost block that another task waited for

**Status:** fixed.

**Found by** an independent model that tested inboxes.

**How it showed.** One task awaited a block and another was in `flush_async()` when the receiver died. The first got
`PeerFailed`, and the flush returned normally.

**Cause.** A flush looked for failures only as it ended, and the wait had removed this one by then.

**Fix.** One class, `Losses`, gives a flush its error as soon as both exist. C++'s flush already did so, and an
endpoint's is an operation with an outcome of its own.

**Test.** `test_a_flush_raises_what_a_wait_has_raised_since_it_began` in flush_test.py.
