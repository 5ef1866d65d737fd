# A put went round fabric lanes that kept ending, and failed without the sound fallback ever being given it

**Status:** fixed.

**Found by** independent testing of the core with damaged packets.

**How it showed.** The fabric passed handshakes and probes, but data ended each connection. The fallback was a little longer. One put was sent 82 times on each fabric lane, and failed after 30 s.

**Cause.** Each lane has a try at a reissue before any has a second, but only a hedge counted as a try. A lane that lost its work with its connection had never had one, and was always the nearer.

**Fix.** A connection that ends with work on it has had its lane's try (`Path::lost_work_at`). Once every fabric lane has, [the fallback joins in](broken-mtu-stops-gets-over-3s.md) after 750 ms.
A connection that *we* replace by a rival does not count: the work would then go to its mute siblings, and not to the one connection that has just been heard.

**Test.** `FalseFabric.WhoseConnectionsKeepEndingDoesNotKeepWorkFromTheFallback` in tests/protocol/recovery_test.cpp, which fails without the fix.
