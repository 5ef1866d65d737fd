# A Mooncake peer that is late with its renewals makes transfers wait, or fail

**Status:** fixed in 0.3, where [a name is a lease](../a-name-is-a-lease.md): within the lease nothing waits. What follows describes 0.2.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A first write to a living peer that had been cut off from etcd for 8 to 10 s gave -1 after two seconds. In 0.2.1 it gave 0 at once, and -1 only from 10 s on.
Where etcd took 0.9 s to answer the peer, every write after a rest of two seconds took 2.03 s, not 0.01. Where it was as slow for the sender, every write took 6 to 10 s, not 2 to 4.

**Cause.** Such a peer says that its name was last safe three seconds ago or more. So does a process that has lost its name unawares, and has it again only in a backup.
The sender gives a successor two seconds to take the name back, and then looks again. The cut-off peer's lease ends in that time.

**Why it stays.** No fix was built. The two cases give the sender the same answers, from etcd and from the peer. Only the wait tells them apart, and without it a write that returns 0 can land in the ousted process.
To go on with the first look when the second finds nobody would spare the -1, but not the wait, and would rest on an entry that etcd no longer has.

**Test.** `test_a_first_write_works_though_the_name_of_a_peer_that_is_cut_off_is_about_to_expire`, in mooncake_timed_test.py.
