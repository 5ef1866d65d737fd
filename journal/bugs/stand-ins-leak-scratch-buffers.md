# A busy node grew by a buffer for every thread that had stood in for a blocked one

**Status:** fixed. It came with [the stand-ins](slow-page-fails-other-peers.md), and was never released.

**Found by** independent testing of the core.

**How it showed.** One endpoint handed off blocks without a pause, while another kept reading a page that took 150 ms to fault in. The target grew by 35 MiB in 20 s, in a straight line.

**Cause.** A connection keeps the scratch buffer of every thread that has run it, until it has been idle for a second. Each stand-in is a new thread.

**Fix.** A thread marks its buffer as it ends. A connection that takes up another buffer lets go of the marked ones.

**Test.** `Scratch.ABusyConnectionDoesNotKeepTheBuffersOfThreadsThatHaveEnded` in tests/lanes/scratch_test.cpp, which fails without the fix.
