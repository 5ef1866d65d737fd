# With Mooncake's connector, requests for several completions filled prefill's cache for good

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With no fault, each request with `n=4` left its blocks in use at prefill, until prefill answered no more.

**Cause.** The completions share a handoff, so one batch names it several times. The connector deletes it twice, raises, and reports none of that batch as sent. Two batches that overlap do the same.

**Fix.** Prefill frees exactly the handoffs that have left the connector's table, however they left. A batch's repeated names are merged before they are deleted, so it succeeds.

**Test.** `test_vllms_prefill_frees_a_handoff_once_however_often_it_is_asked_for` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again on real servers.
