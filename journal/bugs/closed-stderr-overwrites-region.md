# A program with standard error closed wrote its log over the shared region

**Status:** fixed.

**Found by** independent testing of the agent.

**How it showed.** A reader started with `2>&-` logged 8 KiB. The region's header, counter and block then held the log's
text.

**Cause.** `SharedRegion::open` kept the file at the lowest free descriptor, which was 2. A node's sockets could get
there too.

**Fix.** Gaps at 0, 1 and 2 are filled first, with descriptors on which reads and writes fail as on closed ones. That
leaves no moment in which another thread could print to ours, and covers the HTTP library's sockets. `values::File` and
Python's alarms also move any descriptor that gets there all the same.

**Cost.** Three `fcntl` calls for each new socket. A program that closes 2, uses Stile, and then expects `open` to
return 2 gets another number; `dup2` works.

**Test.** `ClosedStandardError.*` in tests/node/standard_descriptors_test.cpp, which fail without the fix.
