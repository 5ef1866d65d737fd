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
protected page went there too, for collectors and the tests of slow pages, until [that killed processes](bugs/protected-region-kills-a-process-with-faulthandler.md).

**Cost.** A `sigsetjmp` and two thread-specific stores for each slice or atomic, which has not been measured. The
shared library can no longer be unloaded.

**What remains.** Stile cannot tell that other memory has been mapped at a region's addresses. The buffers of a
process's own operations are not covered.

## Staying in front

A handler that was installed later used to be left on top, since to go above it again makes a loop if it passes signals to ours. So a peer could kill a process that had
[enabled `faulthandler`](bugs/late-faulthandler-lets-peer-kill.md) or [displaced ours](bugs/faulthandler-removes-the-fault-handler.md).

| Option | Outcome |
|---|---|
| Hold back a signal that the later handler raises | It was in use. It did nothing for a handler that passes nothing on, and `faulthandler` could crash in its own report |
| Copy shrinkable files by `process_vm_writev` while the handler is foreign | Not built. It is no restartable sequence, has no atomics, and still has to notice the change |
| Check on the watchdog's tick | Not built. The watchdog sleeps while the node is idle, so the first access would race it |
| Check at an access, once in a tick of `CLOCK_MONOTONIC_COARSE`, and go in front with a new function | Chosen |

The loop came from having one function with one predecessor. Now each of up to 32 predecessors has a function of its own, so a later handler that calls the one it found reaches what was there before it.
The check is a coarse reading of the clock for each access, and two system calls a tick for the whole process.
