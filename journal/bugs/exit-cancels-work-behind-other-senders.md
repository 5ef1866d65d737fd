# An exit cancelled work that waited 30 seconds behind other processes' work

**Status:** fixed, if the receiver is newer than 0.3.0.

**Found by** an independent model that tested Python's memory and exits.

**How it showed.** Of many senders to one slow inbox, one that was exiting cancelled and logged its block, though the inbox
was taking the others'. Notifications and pushes went the same way.

**Cause.** A sender that is held was told nothing of the receiver's progress, so a long line looked like [a receiver that
takes nothing](x16-exit-hangs-on-a-full-inbox.md).

**Fix.** Every node answers `Service::intake` with one count for notifications and one for blocks. While an exit has held
work, it asks twice a second, and a change in the count of that kind starts the 30 seconds again. A transfer that waits
for a GPU's event is in neither line. Nor do notifications that NIXL has set aside count, since they can move for ever
beside a queue that nobody reads. Of a pause of the exiting process, only two seconds count, so that it asks before it judges.

A count in each refusal would have needed no endpoint of its own. But an inbox's answer has no byte to spare, and credit
would have needed a new frame. A node of 0.3.0 answers `not_found`, and the exit then goes by its own work, as before.

**Cost.** One more endpoint for each peer that holds an exit's work, and a store for each notification that is taken.

**Test.** bindings/python/tests/exit_in_line_test.py.
