# LMCache's P2P backend freed pages that a peer had yet to write

**Status:** fixed.

**Found by** an independent model that read the manual's limits against its promises. Another reproduced it.

**How it showed.** Two backends of LMCache 0.4.7 ran in one process, with short timeouts and no controller. One's lookups were held up. The other gave up two requests, and filled their pages with other chunks. Both pages were then overwritten.

**Cause.** A request names the pages that the peer is to write. After three timeouts LMCache frees them, while the peer still has the request in its queue.

**Fix.** Stile's folder numbers the requests, and a peer serves none after a later one, or for a process that it knows to have restarted. The pages of a request that was repeated, given up or cancelled are kept until that peer answers a later one.
A peer that owes an answer is first asked for no pages, so it cannot use up the pool.

**Cost.** A peer that never answers again keeps the pages of the requests that were under way. A request that is repeated after a later one is a miss.

**Test.** `test_lmcaches_p2p_backend_keeps_pages_…` in bindings/python/tests/compat_test.py, on a stand-in for LMCache. The scene above was run again with the guard: no page was overwritten, and all came back.
