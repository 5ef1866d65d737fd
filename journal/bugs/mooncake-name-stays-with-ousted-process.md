# After a hung Mooncake peer had been replaced, transfers to its name went on reaching it

**Status:** fixed in part: it still happens if etcd answers neither the old process nor the sender, and for up to 2 s after a
living peer's key is deleted by hand or lost.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer hung beyond its lease, or was cut off from etcd, and a successor took its name. Writes to the
successor's buffers failed, and one to an address that both had gave 0, into the old one.

**Cause.** While the known process answered, the name was never looked up again. The old process could not say that it had lost
its name, since it did not know.

**Fix.** It does know when it *may* have. No claimant takes a name before its lease has missed two renewals, so after each renewal
the holder writes down until when the name is safe. Every transfer's opening question reads that time, and the node's clock, which the I/O thread reads as it answers. So a process
that has just woken is found out before any other of its threads has run. If the time has passed, or that clock has stood still, the sender asks
etcd, and leaves the process if the name has another address. An engine whose claim has been refused says so too.

**What is left.** A peer that is cut off from etcd together with its sender looks just as when etcd is down, and then no transfer may fail. So
after half a second the sender goes on, as it does if the name is vacant. A successor cannot tell its predecessor, which is silent to it or has left no address.
A key that is deleted frees the name at once, whatever the lease; only making every claim wait two seconds would cover that.

**Cost.** A claim reads its key at every renewal, not every tenth: two requests a second. Each transfer to a peer that has missed its renewals, or
is of an earlier release, asks etcd. If etcd hangs, the first of a run of them waits half a second, as does every probe.

**Test.** `test_a_peer_that_wakes_to_have_lost_its_name_gets_nothing` and `test_a_peer_that_alone_is_cut_off_from_etcd_is_used_until_it_has_a_successor`
in bindings/python/tests/mooncake_test.py, which fail without the fix. What is left is shown by tests/known/mooncake-name-stays-with-ousted-process, which is expected to fail.
