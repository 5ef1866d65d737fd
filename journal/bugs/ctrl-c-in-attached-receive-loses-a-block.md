# Ctrl-C in an attached program's receive lost a block

**Status:** fixed.

**Found by** an independent model that tested the agent and its inbox.

**How it showed.** A Python program was interrupted while its agent was slow to answer, and exited. No program got the oldest block.

**Cause.** The block was taken after that wait, and kept for a next call that never came.

**Fix.** The binding asks the agent, lets signal handlers run, and only then takes the block, with no further wait. An interrupt after that counts as one just after `receive()`: the block is the program's, and its next call gives it.

**Test.** `test_an_interrupt_while_the_agent_is_asked_takes_no_block` in bindings/python/tests/agent_faults_test.py.
