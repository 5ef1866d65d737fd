# Blocks and notifications that a program has not taken die with it

**Status:** memory dies with its process, but a sender can now [learn which blocks did](../waiting-for-a-release.md), and a dropped inbox reports them.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** `send` and `flush` succeed. The receiver then ends, and its successor has no such block. The same holds for notifications, and for a block that a program had received from an agent.

**Cause.** Success means that the block is in the inbox, and that is the program's own memory.

**Fix.** An agent's inbox [now outlives it](../blocks-outlive-their-agent.md). A program's own memory cannot. To confirm a block only once it is taken would move the loss to the next line of the receiver, so a sender that must know needs an answer from the application: for blocks, that is their release.

**Attempts to refute it.** An independent model tried three. To confirm at release deadlocks a program that flushes before its peer receives. To keep a copy at the sender gives the successor a second delivery of any block that was taken just before the death, and dies with the sender.
To put every inbox in a file needs a path that the successor shares, and an address does not say who the successor is. With such a path it is the agent's inbox. None of them saves a block that has been taken and not yet used.

**Test.** `test_a_confirmed_block_outlasts_…` in bindings/python/tests/known_issues_test.py is expected to fail. `Releases` in tests/inbox, and bindings/python/tests/releases_test.py, cover the reports.
