# A process that forked children one after another stopped serving its peers

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** While a process of 256 MiB called `fork()` back to back for 6 s, its peers got `peer_failed`.

**Cause.** An I/O thread holds forks off while it accepts, dials or hangs up. It polled for a moment with no fork under way, and between two
forks that moment is microseconds, or with two forking threads nothing. The allocator's locks, which a fork also takes, are no fairer.

**Fix.** Forks go one at a time, and each first lets in the holds that waited for the last. A fork that follows another at once also pauses for
a quarter of that one's time, up to 100 ms, so that a handshake's many steps do not each wait for a whole fork.

**Cost.** Back-to-back forks take a quarter longer in a process that has a node or has made a shared region.
A single fork still stops the node for as long as it takes.

**Test.** `ForksBackToBack.LetWhoeverWaitsOpenOrCloseADescriptorInBetween` in tests/node/fork_test.cpp, which fails without the fix.
