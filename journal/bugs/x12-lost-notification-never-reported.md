# X12: a send_notif to a peer that has restarted is lost, and a later one arrives with no call having told of it

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** A peer restarts under its name. The sender, unaware, sends notification 2. Twelve seconds later it does what the manual says: it removes the peer, adds the new one, and sends 3. The control sends 2 before the restart. Every call succeeds, and the peer hears 1 and 3, in 5 of 5 runs. This is worse than X12 says: not even the next `send_notif` raises, and standard error has not told of it by then.

**Cause.** `remove_peer` leaves the queue dialling the old ports for ten minutes. Losses are kept by incarnation, so a `send_notif` to that name never finds this one.

**Fix.** Losses are kept by name. A `send_notif` also raises once if earlier ones still wait for a predecessor.

**Test.** `test_a_notification_that_waits_for_a_predecessor_is_reported` in bindings/python/tests/nixl_answers_test.py.

NIXL's history sends to a process and its successor side by side, and wanted no call for the living one to raise, which is this bug. Its client now
repeats a call that raised. Every notification to a living process must still arrive, and each raise needs a loss of its own under that name.
