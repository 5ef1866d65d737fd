# With an HTTP server, senders wrote to an engine whose name had gone to another

**Status:** fixed, once holder and sender are both newer than 0.4.0.

**Found by** an independent model that read the known issues.

**How it showed.** An engine could not reach the server, which lost its key. Another claimed the name. Senders that knew the first went on writing to it what was meant for the second. With Mooncake's Go server, where the last writer wins, two that claimed a free name together both got 0.

**Cause.** The server has no leases and no compare-and-swap, and a holder was taken to have its name until it heard otherwise.

**Fix.** The holder keeps a lease. Only it writes its value, so two looks that find that, with no write of its own in between, show that the entry was its own throughout. After 3 s of that, each look makes it sure for 2.5 s from when it asked. Every lease that another had has run out by then, and any later one begins after its own has. That holds for a holder that writes its entry again too. A wait in `initialize` alone would not: a server that restarts twice could leave both sure.

Senders read the lease with the holder's clock, in the question that they ask anyway. So a holder that wakes from a pause is unsure at once.

**What failed.** The lease was first stored in place, and TSan found that racing with senders' reads. Each renewal now replaces the region under its key, as for etcd.

**Not chosen.** To refuse such servers would stop LMCache's usual set-up. To fail transfers at a lapse, as with etcd, needs a long lease and so a long start. Here they wait, so the lease can be short.

**Cost.** `initialize` takes 3 s. Transfers to a known peer wait while the server is away, and fail after `MC_TRANSFER_TIMEOUT`, where they went on. A holder cannot tell that from being cut off alone. A holder whose clock stands still, as a paused virtual machine's may, is sure for too long, as in etcd.

**Test.** `test_a_holder_that_is_cut_off_from_the_server_gets_no_write_once_it_has_a_successor` and `test_a_claim_fails_if_the_server_lets_a_later_writer_win` in bindings/python/tests/mooncake_http_test.py, on a stand-in for the server.
