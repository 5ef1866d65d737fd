# A Mooncake sender that was short of descriptors wrote to a process that had lost its name

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** With 16 descriptors free, 16 threads wrote to a name whose old holder did not know of its successor. Ten writes gave 0 within 10 ms, and landed there, though etcd was well.

**Cause.** A request that could not be made failed like one that etcd had refused, and so passed for [an outage](mooncake-name-stays-with-ousted-process.md).

**Fix.** Such a request now says `no descriptor to spare`. The sender tries again for half a second, and the transfer then fails, unless other requests show that etcd is silent. So it is if no thread can be started.

**Cost.** A sender with no descriptor or thread to spare cannot use a peer that has missed its renewals, or is of an earlier release.

**Test.** `test_a_sender_with_no_descriptor_left_does_not_take_etcd_for_silent` in bindings/python/tests/exhaustion_test.py, which fails without the fix.
