# `flush()` succeeded though a block that it waited for had failed

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** Of two threads that flushed one outbox to a dead peer, one got no error.

**Cause.** The first flush to look cleared the failure for all.

**Fix.** Each flush is listed as it begins, and hears of any failure among its blocks. A later block's failure
stays for a later flush.

**Test.** `Flushes.*` in tests/inbox, and confirmed_work_test.py.
