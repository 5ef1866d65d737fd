# An empty block killed an agent whose slots file had been emptied

**Status:** fixed.

**Found by** an independent model that tested lost memory.

**How it showed.** After `truncate -s 0` of `SOCKET.slots`, a commit ended the agent with SIGBUS.

**Cause.** The agent touched the file's header and records unguarded, to add, release and seal blocks.

**Fix.** Each of those steps can be cut short. The commit then gives `out_of_bounds`. A file whose records cannot be read stays when the agent stops, so that its successor reports it.

**Test.** `Truncation.OfTheTableOfSlotsFailsAnEmptyBlockAndSparesTheAgent` in tests/inbox.
