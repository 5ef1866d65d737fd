# Confirmed blocks outlive their agent

**The problem.** An agent kept the list of ready blocks in its own memory. A restart under a slow program lost 16 of
20 confirmed blocks, and a block that was offered to a program which had stopped asking was withheld from the others.

**Options.** Only the last was built, so there are no numbers for the others.

- Drain before stopping. That is either unbounded or lossy, and does nothing for SIGKILL.
- Let the next agent use the same file. It would have to learn when each of the old agent's programs lets go, and
  could not change the slots' size.
- Keep offers, and record acceptances in the file. An agent that dies before it reads one gives the block twice.
- Keep each block's state in the file, let programs take by compare-and-swap, and let the next agent seal and copy.

**Why these details.** Sealing is a swap too, so a program that was paused across a restart either has a block or cannot
get it. Sealing can be repeated, and the rename is atomic, so an agent may die anywhere in its start. Programs still
ask the agent before they take, which is how they learn that it has gone. The boot id keeps a file that a crash left
half written on a disk from giving wrong bytes. A file of an unknown version, or whose blocks do not fit, stops the agent
and stays.

**Costs.** 1,056 bytes for each slot, and the sender's address formatted at each commit. Room for two files during a start
that inherits blocks. Programs and their agent must be upgraded together. Speed was not measured, and no reboot was tried.
