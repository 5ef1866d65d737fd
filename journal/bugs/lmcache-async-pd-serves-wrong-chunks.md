# LMCache's asynchronous PD backend served unwritten chunks, or another prompt's

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** With LMCache 0.4.7 and no fault, a request was ready, and a second one began with the same prompt. 53 of the first one's 60 chunks were then unwritten. If a prefill was paused in its `WRITE`, 45 chunks of an unrelated request held its cache.

**Cause.** The fault is LMCache's. Decode lists a chunk as it allocates it, and frees any older one of that key, which may have been announced or still be written. [The first guard](lmcache-pd-serves-failed-write-after-a-pause.md) took this backend for safe.

**Fix.** `stile.compat` keeps a new chunk aside until its `WRITE` has notified, and never replaces a listed one. After a failure the sender tells decode to free the slots. Each `WRITE` has a number, since one that failed may have arrived, and its slots be another's by then.

**Cost.** Both ends need the folder. The slots of a prefill that dies in a `WRITE` stay taken. LMCache alone would free them if the same prompt came again.

**Test.** bindings/python/tests/lmcache_async_test.py, on a stand-in. The first cases were run again with LMCache 0.4.7.
