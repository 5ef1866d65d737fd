# Hellos alone started I/O threads, which stay for good

**Status:** fixed.

**Found by** reading the code.

**How it showed.** A member that opened extra streams and sent no work made a node start 176 threads.

**Cause.** An extra stream moved to a thread of its own at its hello.

**Fix.** It moves at its first large copy, which is what makes any other connection look for a thread.

**Test.** `ExtraStreams.ThatBringNoWorkStartNoThreads` in tests/hostile/streams_test.cpp, which fails without the fix
(38 threads).
