# Assigning to `Tickets` freed the ledger under its calls

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** By reading: a peer's call could be handled by a ledger that had been freed.

**Cause.** The members were assigned in order, the ledger before the service that it handles.

**Fix.** The service stops first.

**Test.** `TicketedWrites.TheyMayBeAssignedToWhilePeersAsk` in tests/node, which needs a sanitizer to fail.
