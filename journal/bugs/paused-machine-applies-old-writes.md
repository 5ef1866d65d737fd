# A paused virtual machine can apply old writes after a reset

**Status:** open. It is inferred, and has not been seen.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A receiver's machine is paused, another process answers the reset, and the machine resumes. Each thread may finish one atomic or 64 KiB. So it may in any stopped process without x86-64's `rseq`. If the machine's clock stood still too, writes that had reached it have not expired.

**Cause.** A guest's kernel does not know that it was paused, so it aborts no [restartable sequence](../writes-that-cannot-be-late.md).

**Fix.** None is possible inside the guest. Sequences for other processors have not been written.

**Attempts to refute it.** An independent model tried a clock that runs through the pause, and asking the origin before each write. Either would stop writes that are only queued, the second at a round trip each. But the pause can fall between any check and its store.
Only a hardware transaction is aborted there, and most processors have none. The argument does not cover a stopped process on another processor: Linux has `rseq` on arm64 too, and that sequence is left to write.

**Test.** `TimelyKnownIssue` in tests/values shows one copy that ends late, in a process whose `rseq` is turned off. The rest takes a hypervisor.
