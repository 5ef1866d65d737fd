# Surviving faults in a region

**The problem.** A peer's operation ended the process if the region's memory had gone: a file on a full tmpfs, a
truncated file, or a pool that an engine unmaps before it deregisters. All three were shown on real programs.

**Options.**

- Reserve a sparse file at registration. It cures one case of three, and registration promises to touch no page.
- A sealed memfd for the agent. It cures one other, and programs open that file by its path.
- Copy by `process_vm_writev`, which gives an error. That is a system call for each slice, has no atomics, and
  cannot be a [restartable sequence](writes-that-cannot-be-late.md).
- Handle the signal by mapping zeros over the hole. The put would then be confirmed, and lost.
- Handle the signal by jumping out of the access. Chosen.

**How.** `try_access` (src/values/page_faults.cpp) wraps only the innermost copy or atomic, so nothing needs
unwinding. A write that comes short before its deadline is rejected. A get's reply has been laid out by then, and is
cut down to a refusal before it leaves. Only that operation fails: the region may have room again later.

**The application's handlers.** Ours takes a signal only if the kernel raised it, on a thread inside `try_access`, at
an address in the bytes being accessed. All else goes to the earlier handler, or gets the default. A fault on a
protected page goes there too if there is one, since collectors and the tests of slow pages resolve such faults. A
handler that is installed later is left on top: to go above it again would make a loop if it passes signals to ours.
If it passes on nothing, the process ends as it did before. It [may pass a fault on by `raise`](bugs/late-faulthandler-lets-peer-kill.md).

**Cost.** A `sigsetjmp` and two thread-specific stores for each slice or atomic, which has not been measured. The
shared library can no longer be unloaded.

**What remains.** Stile cannot tell that other memory has been mapped at a region's addresses. The buffers of a
process's own operations are not covered.
