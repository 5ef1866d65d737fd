# Writes that cannot be late

**The problem.** A target read its clock once a turn. Stopped after that, and replaced, it woke to apply up to
2 MiB or 2,008 adds whose lease had ended. The manual said that no design could prevent it, which was wrong.

**Options.**

- Read the clock before each write. A thread can still stop between the two: in a prototype, bytes landed late
  after 995 of 1,000 stops. This remains where there is no `rseq`, and under sanitizers, which see no assembly.
- Arm a restartable sequence, read the clock, and write inside the sequence. The kernel disarms or aborts it if
  the thread leaves its core, and the thread reads the clock again. The prototype had 0 late in 3,000. Chosen.

src/values/timely.cpp has the sequences. At first every atomic was a compare-and-swap loop, so that one sequence for each width
served them all, but [that starved](bugs/local-adders-starve-remote-atomics.md). What expires is held, like early work, and goes on if the lease is extended.

**Cost.** One reading of the clock for each slice, chunk, atomic and call. It was [measured](what-the-fixes-of-0.3-cost.md) only with the other fixes.

**What remains.** A guest's kernel does not know that it was paused. A GPU's driver cannot give a copy back. A
handler is the application's code and a notification takes a lock, so neither fits in a sequence.
