# `stile ping --config` refused a file whose lanes had their own cores

**Status:** fixed.

**Found by** independent testing of the commands.

**How it showed.** It exited 1, saying that `io_threads` must be at least 2, and pinged nothing.

**Cause.** It uses one thread, but kept each lane's `cores`.

**Fix.** It ignores them.

**Test.** `Ping.PaysNoHeedToTheCoresInTheFile` in tests/tools, which fails without the fix.
