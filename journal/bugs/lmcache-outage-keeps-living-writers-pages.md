# An outage during an LMCache write took the owner's pages for good

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** Two servers of LMCache 70319cd were cut apart for a minute. Afterwards 150 of 256 pages stayed reserved, though nobody had died.

**Cause.** If the `WRITE` fails just before LMCache's own timeout, every poll raises, as in NIXL. LMCache does not expect that, and never ends the reservation. An end that is sent can also be lost, and is not repeated. [The guard](lmcache-paused-writer-poisons-peer.md) had taken away the TTL that covered this.

**Fix.** The guard gives up a load or a write whose poll raises. Repeating the end was tried first, and alone did not help. It stays, for the second cause: each reservation has a random ticket, which travels as one more key. After a failed request the writer repeats the ticket, for up to a day, and the owner aborts what is left of that reservation alone. An owner without the guard spends a page on each ticket, until the write ends or its TTL does.

**Test.** bindings/python/tests/lmcache_reservations_test.py, and `test_lmcache_ends_a_task_whose_transfer_…` in compat_test.py, on stand-ins. The first case was run again with whole servers. A cut of 45 s lost the end, and the repeat freed the pages.
