# A failed write dropped a chunk between LMCache's lookup and its retrieval

**Status:** fixed.

**Found by** an independent model that read the guards.

**How it showed.** On a stand-in for the synchronous PD backend. LMCache would meet it with an assertion, so it was a crash and no wrong answer.

**Cause.** Word of a second sender's failure dropped the last reference, unless `get_blocking` had been called.

**Fix.** A lookup's hit now counts as a reader. To return a miss instead was rejected: an engine that has been promised the chunk may go on without it.

**Test.** `test_a_failed_write_drops_no_chunk_that_a_lookup_has_found` in bindings/python/tests/compat_test.py.
