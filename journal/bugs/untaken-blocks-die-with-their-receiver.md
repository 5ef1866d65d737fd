# Blocks and notifications that a program has not taken die with it

**Status:** open.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** `send` and `flush` succeed. The receiver then ends, and its successor has no such block. The sender is not told which were lost. The same holds for notifications, and for a block that a program had received from an agent.

**Cause.** Success means that the block is in the inbox, and that is the program's own memory.

**Fix.** An agent's inbox [now outlives it](../blocks-outlive-their-agent.md). A program's own memory cannot. To confirm a block only once it is taken would move the loss to the next line of the receiver, so a sender that must know needs an answer from the application.

**Test.** `test_a_confirmed_block_outlasts_…` in bindings/python/tests/known_issues_test.py is expected to fail.
