# Four connections that sent a byte a second stopped a node's metrics

**Status:** fixed.

**Found by** independent testing of what a stranger can do.

**How it showed.** Four clients promised a long body and dripped it. No scrape was answered for as long as they went on.

**Cause.** The HTTP library gave each connection one of four threads, and its timeout bounded only the gap between two reads of a
body. Refusing bodies would have left the threads to be held by a queue of clients that say nothing.

**Fix.** The control socket's server, which waits for no client, now serves metrics too (src/values/request_server.hpp). A
connection gets one answer and 2 s in all, a body is never waited for, and a newcomer takes the place of the oldest of 24. With
the library went the code that undid its change to SIGPIPE, and the port that a forked child kept open.

**Cost.** A scrape (about 20 KB) is never compressed, and no longer has the library's own `exposer_*` series, which no document or
alert used.

**Test.** `Metrics.HangUpOnClientsThatNeverFinishAndAreServedMeanwhile` in tests/tools/metrics_test.cpp, which fails without the
fix.
