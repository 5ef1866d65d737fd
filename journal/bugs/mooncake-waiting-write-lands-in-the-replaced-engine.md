# A Mooncake write waited while a successor had the name, and then landed in the replaced engine

**Status:** fixed.

**Found by** an independent model that tested the fixes to the engines.

**How it showed.** A holder could not reach the HTTP server, which restarted empty, and a successor took the name. A sender that knew the holder wrote. Then the successor ended, and the holder got its name back. The write gave 0, and was in the holder.

**Cause.** `Peer::outwait_doubt` asked only the unsure process, though the server could have told of the successor at once.

**Fix.** [The sender asks the server](mooncake-http-outage-fails-known-peers.md), and the write fails as after any restart. That entry has the cost.

**Test.** `test_a_sender_asks_the_server_who_has_succeeded_an_unsure_holder` in bindings/python/tests/mooncake_http_test.py, on a stand-in for the server.
