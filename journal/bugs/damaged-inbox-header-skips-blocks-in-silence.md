# A damaged header made `receive` hang, and then skip confirmed blocks

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** With the header's page zeroed under a running agent, `receive(timeout=0.5)` never returned, and later gave block 6 in place of block 2. One flipped bit of a count did the same, or kept the agent from stopping.

**Cause.** The agent and its programs both believed the file's counts, though the agent knew better.

**Fix.** The agent keeps the header and the records in its own memory, and puts the file right before each answer. A state that makes no sense stops the inbox, with an error that names the block, and a salvage then keeps it. A program never takes a block whose predecessor still waits.

**What is left.** Damage that writes exactly the state of an attached taker looks like a program that took the block and died. A program of 0.3 skips a block whose state is damaged; the agent then seals the file, so it gets no later one.

**Test.** `AFlippedBit*` in tests/inbox/flipped_bits_test.cpp flip each bit of the label, the header and the records, live and at rest. `Damage.ToTheHeaderUnderAServerCostsNoBlock` and `Damage.ToAStateUnderAServer...` use real servers.
