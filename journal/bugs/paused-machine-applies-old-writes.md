# A paused virtual machine can apply old writes after a reset

**Status:** open for a paused virtual machine, where it is inferred and has not been seen. Fixed for a stopped process without glibc's `rseq`, and on arm64.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A receiver's machine is paused, another process answers the reset, and the machine resumes. Each thread may finish one atomic or 64 KiB. If the machine's clock stood still too, writes that had reached it have not expired.

**Cause.** A guest's kernel does not know that it was paused, so it aborts no [restartable sequence](../writes-that-cannot-be-late.md).

**Fix.** None is possible inside the guest. A stopped process on x86-64 or arm64 [is covered](../writes-that-cannot-be-late.md#without-glibcs-rseq).

**Attempts to refute it.** An independent model tried a clock that runs through the pause, and asking the origin before each write. Either would stop writes that are only queued, the second at a round trip each. But the pause can fall between any check and its store.
Only a hardware transaction is aborted there, and most processors have none.

**Refusals.** Other processors no longer build, and a node does not start if the kernel refuses both `rseq` and a timer. Each could finish a write after a mere `SIGSTOP`.
The origin could also fail every reset that another machine answers with writes in doubt, unless the old host refuses connections. That was not built. A host that has lost its power is silent too, so each ordinary failover would then fail for good, against promise 9.
The program would open a new endpoint, which waits for no lease at all.

**Test.** `install.AnotherProcessorIsRefused`, and `LateWritesGuard` in tests/node. `Restart` in tests/values for a stopped process. The rest takes a hypervisor.
