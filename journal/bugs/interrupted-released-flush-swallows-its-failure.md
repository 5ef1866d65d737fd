# Python: a released flush that was interrupted lost its failure, and the next succeeded

**Status:** fixed. 0.4.0 has it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A receiver took five blocks, released none, and was killed. Its sender retried `flush_async(until="released")` under `asyncio.timeout`. In 9 of 40 tries the retry succeeded, and the kept buffers were gone. With Ctrl-C and the blocking call it was 10 of 24.

**Cause.** The wait itself ended the flush, so the outbox counted those blocks as reported. A cancellation in the same turn of the loop, or a signal during the wait, then took the error's place.

**Fix.** An outcome is spent only when it reaches the caller. A flush that leaves out older blocks, as the wait's does, changes nothing in the outbox. The package keeps its own count of what it has reported, and raises that after its last call. Buffers are kept by the same count.
A second tester found that it still spent the failure which a plain flush owes, in 12 of 16 tries with 20,000 blocks. That is now its last call.
A plain flush already waited without spending anything. In C++ and C nothing comes between the call and its result.

**Cost.** The buffers of blocks that an error has named are let go at the next flush or some sends later, and not at once.

**Test.** `test_a_flush_that_is_interrupted_as_it_fails_leaves_its_failure_to_the_next` and the two after it, in bindings/python/tests/releases_test.py.
