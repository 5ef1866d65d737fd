# A transfer for a dead process succeeds, and notifies its successor

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** A receiver restarts on the same ports. A C++ sender has the old address, with its incarnation, and no endpoint to it. It starts a `ticketed` push, and then a transfer that only notifies. The push gives `bad_key`. The second transfer gives `ok`, and its notification is in the successor's queue. 6 runs of 6.

**Cause.** A fresh, pinned feeder sends from its backlog before it knows who answers, since "pages that name their owner reach nobody else". But the request for a ticket is a call, which names no owner. The successor answers it, and `handle_answer` makes the feeder `sound` without looking at who that was. Later notifications go there.

**Fix.** A pinned endpoint's `Origin` keeps its process across resets, and fails all work for any other unsent, calls and pings too.

**Test.** `AReplacedPeer.GetsNoNotificationBehindATicketedPush` in tests/transfers/process_test.cpp.
