# A container's restart discarded a killed agent's confirmed blocks

**Status:** fixed in part: on tmpfs, which the manual advises, and on a disk unless the clock has been stepped.

**Found by** reasoning about the design, and reproduced by an independent model that tested the agent.

**How it showed.** An agent confirmed ten blocks and was killed. The next started with another `boot_id`, as in a container that makes one up at each start, and gave out none.

**Cause.** Another boot id was taken for a crash of the machine, after which a disk may have only part of a block.

**Fix.** `Boot::vouches_for` alone judges that, and only for a predecessor's file. A file in memory cannot have outlived its boot, so its id is ignored.
For a disk, an agent whose id is not the kernel's also notes when the kernel started, in bytes that were zero. The file's version is still 1.

**What is left.** On a disk, blocks are still discarded if the wall clock was stepped or the machine suspended since the killed agent started, if the containers' time namespaces differ, or if only one of the two agents is in such a container.
A checksum for each block would need no boot at all, but costs a pass over every block before it is confirmed. It was not built.

**Test.** `test_blocks_on_tmpfs_outlive_a_container…` and the next, in bindings/python/tests/agent_faults_test.py, fail without the fix. `test_known_issue_a_new_container…` shows what is left.
All ran on stand-ins: a file mounted over the boot id for a container, and a changed header for a crash or a step.
