# Just after a fork, a node that had been destroyed still had its ports

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** One thread forked workers, while another destroyed its node and started a new one on the same ports. After 1 to 3% of the forks that gave "Address already in use".

**Cause.** The child closes its copies of our descriptors, but only once it has had a turn on a core. One of `posix_spawn` keeps them until `exec`. Until then the parent's `close` is not the last.

**Fix.** A listener's owner shuts it down before closing it, which holds for every copy. So does the metrics server, and a shared region gives up its lock. The control socket's file is removed, so it never had the fault.

**Test.** `Fork.NorDoesOneThatStillHasEveryDescriptor` in tests/node/fork_test.cpp, which fails without the fix.
