# A copy of a busy agent's file restored with other blocks' bytes

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** `cp` of the file, restored under a new agent, gave a third or more of its blocks the bytes of later ones, with no refusal.

**Cause.** A long block's checksum was put off while programs kept up, and a block without one was believed. `cp` reads the records long before the slots.

**Fix.** Every block is hashed before its sender is answered, and checked as it is taken. The code that put that off is gone. [The design entry](../checksums-in-the-inbox-file.md#every-block-and-the-agents-own-copy) has the cost.

**What is left.** A file of 0.3 has no checksums, and one that an agent of 0.4 left as it was killed may lack a few. Those must open whole, so their blocks are believed.

**Test.** `Damage.ToALongBlockIsFoundThoughAProgramHadSeemedAboutToTakeIt` and `Damage.ToABlockThatWaitsUnderAServerIsAnErrorForOneReceive` in tests/inbox, which no longer wait for the checksum.
