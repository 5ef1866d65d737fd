# After decode is paused for 12 s, LMCache 0.4 serves chunks that never arrived

**Status:** fixed.

**Found by** an independent model that tested other projects' connectors, on 8b727486.

**How it showed.** The PD backend of LMCache 0.4.7. Decode is paused for 12 s under a WRITE, and the prompt is sent again. The control pauses for 3 s. It succeeds, and 99 of decode's 100 chunks are wrong: 2 runs of 2. The script needs `LMCACHE_SOURCE`, at that version.

**Cause.** The fault is LMCache's. Decode lists a key when it allocates (pd_backend.py:945), keeps it if the WRITE fails, and then answers "already sent" (:919). Any failed WRITE would do the same with NIXL. But NIXL's source has no deadline, so it is Stile's 10 s (src/nixl/backend.cpp:66) that lets a mere pause do it.

**Fix.** `stile.compat` has each WRITE notify decode of its slots. Until then the chunk is hidden from lookups, and the next sender is told to write it, into the same slot. Both ends need the folder. Only to repeat the write would have left the chunk visible meanwhile. The default, asynchronous backend has [a guard of its own](lmcache-async-pd-serves-wrong-chunks.md).

**Test.** `test_lmcaches_decode_shows_a_chunk_only_once_it_has_been_written` in bindings/python/tests/compat_test.py, on a stand-in. The first case was run again with LMCache 0.4.7.
