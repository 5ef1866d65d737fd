# A restarted LMCache prefill wrote each request into another's slots

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With LMCache 0.4.7's asynchronous PD backend, a prefill that had `pd_peer_init_port` was restarted while its allocation waited for room. Decode then served 20 chunks with another prompt's cache.

**Cause.** LMCache's own, over any transport. Such a prefill takes its ZeroMQ identity from its host and port, and answers name no request. So the successor took its predecessor's answer, and then each for the next request's.

**Fix.** The identity is the name of the NIXL agent, which is new in each process. The predecessor's slots [stay taken](lmcache-dead-writers-pages-stay-taken.md).

**Test.** `test_a_new_prefill_gets_no_answer_…` in bindings/python/tests/lmcache_async_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
