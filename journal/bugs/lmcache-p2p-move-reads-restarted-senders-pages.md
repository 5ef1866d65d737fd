# A move in LMCache read the pages of its sender's successor

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With LMCache 0.4.7, a move waited at a busy peer while its sender was killed, restarted and met that peer. The peer cached 10 wrong chunks of 10.

**Cause.** The fault is LMCache's: it finds a sender's pages by its URL. [The guard](lmcache-p2p-frees-pages-under-a-request.md) checked gets alone.

**Fix.** A move carries a digest of its agent's name, and the peer reads nothing if it knows another agent at that URL.

**Test.** `test_lmcaches_move_reads_only_its_own_senders_pages` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
