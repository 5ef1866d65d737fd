# A paused virtual machine can apply old writes after a reset

**Status:** open. It is inferred, and has not been seen.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A receiver's machine is paused, another process answers the reset, and the machine resumes. Each thread may finish one atomic or 64 KiB. So it may in any stopped process without x86-64's `rseq`. If the machine's clock stood still too, writes that had reached it have not expired.

**Cause.** A guest's kernel does not know that it was paused, so it aborts no [restartable sequence](../writes-that-cannot-be-late.md).

**Fix.** None is possible inside the guest. Sequences for other processors have not been written.

**Test.** None: it takes a hypervisor.
