# While Mooncake's HTTP server was away, every transfer stopped, and then failed

**Status:** fixed. No release had it.

**Found by** an independent model that tested the fixes to the engines.

**How it showed.** 2.5 s after the server died, no engine took a transfer. A write to a known, healthy peer gave -1 after 30 s. The manual promised that it would go on.

**Cause.** [The fix for two living holders](mooncake-http-name-has-two-living-holders.md) made senders wait while a holder was unsure of its name, and only the server could make it sure. It also replaced the test of that promise with a weaker one.

**Fix.** The sender is a second witness. When a holder is unsure, `ServersWord` decides by the sender's own looks:

| The server | The transfer |
|---|---|
| Names the holder, or is away | Goes on |
| Last named another, living or dead, even if it has since gone away | Is refused |
| Has no entry | Waits for one. A successor may be about to write its own again |

A look counts for 2.5 s from when it was asked for, since a successor that it missed is in `initialize` for 3 s. Transfers renew it before then, in the background.

**Not chosen.** A look for each transfer would add two seconds to each while the server hangs. A setting for the lease would leave the promise broken by default.

**Cost.** Nothing while the holder is sure. Otherwise a sender looks about once a second for each peer that it sends to, or 2.4 times while the looks fail. With a server that hangs, a transfer that has no recent look waits up to 2 s. After a long outage, transfers wait until the holder has written its entry again, and fail if it cannot. A holder and a sender that are both cut off [miss a successor again](mooncake-http-name-has-two-living-holders.md), as in 0.4.0.

In one run on loopback, with a write each 10 ms, the server hung for 12 s, was dead for 4 s and came back empty. None of 1,570 writes failed. One took 2.0 s in the hang, one 1.1 s at the return, and the rest about 10 ms at most.

**Test.** In bindings/python/tests/mooncake_http_test.py, on a stand-in for the server: `test_known_peers_need_no_server_and_return_to_one_that_restarts`, as it was before, `test_known_peers_need_no_server_when_their_leases_have_run_out` and `test_a_holder_that_is_cut_off_gets_writes_while_the_server_names_it`.
