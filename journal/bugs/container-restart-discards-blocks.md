# A container's restart discarded a killed agent's confirmed blocks

**Status:** fixed. Where the boot stays in doubt, the agent refuses to start, and can be told to salvage.

**Found by** reasoning about the design, and reproduced by an independent model that tested the agent.

**How it showed.** An agent confirmed ten blocks and was killed. The next started with another `boot_id`, as in a container that makes one up at each start, and gave out none.

**Cause.** Another boot id was taken for a crash of the machine, after which a disk may have only part of a block.

**Fix.** `Boot::vouches_for` alone judges that, and only for a predecessor's file. A file in memory cannot have outlived its boot, so its id is ignored.
For a disk, if either agent's id is not the kernel's, either of two times proves the same boot:

- **The stamp:** the access time of the one inode that all eventfds share. The kernel makes it while it starts, and no namespace, step or suspension changes it. Linux does not promise that; if the time ever differs, it proves nothing.
- **The kernel's start,** as the wall clock less the uptime. This came first, and a step or a time namespace changes it.

Both are in bytes that were zero, so the file's version is still 1.

**What is left.** A kernel that learns the date late, as ARM's does, or whose clock has no battery, could have the same stamp at each boot, and torn blocks would be given out. So a stamp that is a year from the kernel's start is not used.
There, blocks on a disk are [in doubt](../checksums-in-the-inbox-file.md) if the clock was stepped since the killed agent started, if the containers' time namespaces differ, or if only one of the agents is in such a container.

**Rejected.** A checksum for each block is not enough by itself: after a real crash the disk may have a whole block but not the word that says it was taken, so it would come twice.
The kernel's counters (uptime, socket cookies, mount ids) only grow, and a later boot can overtake them.

**Test.** `test_blocks_on_tmpfs_outlive_a_container…` and the next two, in bindings/python/tests/agent_faults_test.py, fail without the fix. `test_blocks_are_not_deleted…` covers the doubt.
All ran on stand-ins: a file mounted over the boot id for a container, and a changed header for a crash, a step or a missing stamp. Real agents also kept their blocks across two time namespaces. Nothing ran on ARM.
