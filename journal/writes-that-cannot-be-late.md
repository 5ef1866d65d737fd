# Writes that cannot be late

**The problem.** A target read its clock once a turn. Stopped after that, and replaced, it woke to apply up to
2 MiB or 2,008 adds whose lease had ended. The manual said that no design could prevent it, which was wrong.

**Options.**

- Read the clock before each write. A thread can still stop between the two: in a prototype, bytes landed late
  after 995 of 1,000 stops. This remains on processors with no sequences, and under sanitizers, which see no assembly.
- Arm a restartable sequence, read the clock, and write inside the sequence. The kernel disarms or aborts it if
  the thread leaves its core, and the thread reads the clock again. The prototype had 0 late in 3,000. Chosen.

src/os/sequences_*.cpp have the sequences. At first every atomic was a compare-and-swap loop, so that one sequence for each width
served them all, but [that starved](bugs/local-adders-starve-remote-atomics.md). What expires is held, like early work, and goes on if the lease is extended.

**Cost.** One reading of the clock for each slice, chunk, atomic and call. It was [measured](what-the-fixes-of-0.3-cost.md) only with the other fixes.

**What remains.** A guest's kernel does not know that it was paused. A GPU's driver cannot give a copy back. A
handler is the application's code and a notification takes a lock, so neither fits in a sequence.

## Without glibc's `rseq`

The sequences were x86-64's alone, and relied on glibc to have registered the thread. With that turned off, bytes landed late after 15 of 80 stops of a NIXL or Mooncake receiver. Every ARM host was in that state.

| Option | Outcome |
|---|---|
| Register `rseq` ourselves | Chosen where glibc has not. It fails if the kernel refuses, or another library has the thread's one registration |
| A timer at the deadline, whose handler jumps out of the write | A prototype had 0 late in 300, against 284. But after the jump nobody knows whether an atomic was applied |
| The same timer, whose handler aborts the sequence as the kernel would | Chosen where `rseq` cannot be had. It needs the sequences, and so assembly for each processor |
| Sequences for arm64 | Chosen: LSE atomics, or exclusives on processors that lack them |

A timer that rings early only restarts a sequence, so it is set again only for an earlier deadline or after it has rung: about once a lease on a busy thread.
A thread that is stopped inside another signal's handler would go back into its sequence. Stile's fault handler therefore aborts it too. A profiler's does not.

`Restart` in tests/values runs all three ways: glibc's registration, ours, and the timer. On arm64 they have run only under QEMU's system emulation, with Linux 6.1, as a Neoverse N1 and as a Cortex-A72, and their speed is unknown.
Under its user-mode emulation 2 to 6% of stops were followed by a late write. That mode takes signals only between translated blocks, which is the likely cause.
