# After a hung Mooncake peer had been replaced, transfers to its name went on reaching it

**Status:** fixed in part: a process that has lost its name and cannot yet know it is still reached by those who knew it.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer hung beyond its lease, a successor took its name in etcd, and the old process woke. Writes to the
successor's buffers failed, and one to an address that both had gave 0, into the old one.

**Cause.** While the known process answered, the name was never looked up again, and an engine took no notice of losing its
name.

**Fix.** An engine whose claim is refused sets a bit in its table's edition, which every transfer reads first, and senders then
go by the name alone. A probe, and an address that the known process lacks, also look the name up. What is left is a process
that does not yet know: for a moment after it wakes, or for as long as it alone is cut off from etcd. Until a probe, it gets
transfers to addresses that it has. Only asking etcd before every transfer would prevent that, and no transfer may depend on
etcd.

**Cost.** Every probe looks the name up, and waits half a second for that if etcd hangs.

**Test.** `test_a_peer_that_has_lost_its_name_sends_those_who_know_it_to_its_successor` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
What is left is shown by tests/known/mooncake-name-stays-with-ousted-process, which is expected to fail.
