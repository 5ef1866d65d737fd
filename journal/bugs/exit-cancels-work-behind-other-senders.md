# An exit cancels work that waits 30 seconds behind other processes' work

**Status:** open.

**Found by** an independent model that tested Python's memory and exits.

**How it showed.** Of many senders to one slow inbox, one that is exiting cancels and logs its block, though the inbox
is taking the others'.

**Cause.** A sender that is held is told nothing of the receiver's progress, so a long line looks like [a receiver that
takes nothing](x16-exit-hangs-on-a-full-inbox.md).

**Fix.** None yet. An inbox's answer, and the refusal of a notification, would have to carry a count of what has been
taken, and `Outbox`, `Transfer` and `Endpoint` would have to show it. A wait, a flush or a `with` before the exit has no
such limit.

**Test.** `test_an_exit_waits_behind_other_senders_at_an_inbox_that_moves` in known_issues_test.py is expected to fail.
