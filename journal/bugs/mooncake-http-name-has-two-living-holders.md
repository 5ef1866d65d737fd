# With an HTTP server, senders wrote to an engine whose name had gone to another

**Status:** fixed in part: where the holder or the sender reaches the server, and both are newer than 0.4.0.

**Found by** an independent model that read the known issues.

**How it showed.** An engine could not reach the server, which lost its key. Another claimed the name. Senders that knew the first went on writing to it what was meant for the second. With Mooncake's Go server, where the last writer wins, two that claimed a free name together both got 0.

**Cause.** The server has no leases and no compare-and-swap, and a holder was taken to have its name until it heard otherwise.

**Fix.** The holder keeps a lease. Only it writes its value, so two looks that find that, with no write of its own in between, show that the entry was its own throughout. After 3 s of that, each look makes it sure for 2.5 s from when it asked. Every lease that another had has run out by then, and any later one begins after its own has. That holds for a holder that writes its entry again too. A wait in `initialize` alone would not: a server that restarts twice could leave both sure.

Senders read the lease with the holder's clock, in the question that they ask anyway. So a holder that wakes from a pause is unsure at once. The sender then [asks the server itself](mooncake-http-outage-fails-known-peers.md).

**What failed.** The lease was first stored in place, and TSan found that racing with senders' reads. Each renewal now replaces the region under its key, as for etcd.

Senders at first waited for as long as the holder was unsure. That [stopped every transfer while the server was away](mooncake-http-outage-fails-known-peers.md), which the manual promises that it does not, and [let a waiting write into a replaced engine](mooncake-waiting-write-lands-in-the-replaced-engine.md).

**Not chosen.** To refuse such servers would stop LMCache's usual set-up. To fail transfers at a lapse, as with etcd, needs a long lease and so a long start. Here a lapse costs the sender a look, so the lease can be short.

**Cost.** `initialize` takes 3 s. A holder whose clock stands still, as a paused virtual machine's may, is sure for too long, as in etcd.

**What is left.**

- Neither holder nor sender has reached the server since the name passed. Writes then land in the old holder, and give 0. The two see just what they would see if the server had died and nothing else had happened, and then transfers are promised to go on. So no rule at these two keeps both promises. Waiting keeps the other, at the price of a whole fleet for one ordinary fault. The successor cannot warn them, since the server has lost the only record of them. A sender's failed look counts for 2.5 s, so this can outlast its own outage by so long.
- A holder of 0.4.0 always says that it is sure, and so its senders do not look. A successor of 0.4.0 does not wait the 3 s.
- A sender of 0.4.0 reads only the first word of the answer, which says whether the holder has given the name up. It takes an unsure holder for a sure one: it goes on in an outage, and writes to a replaced holder until that reaches the server. A run with that release as the sender showed both.

**Test.** `test_a_holder_that_is_cut_off_from_the_server_gets_no_write_once_it_has_a_successor` and `test_a_claim_fails_if_the_server_lets_a_later_writer_win` in bindings/python/tests/mooncake_http_test.py, on a stand-in for the server. `test_a_replaced_holder_gets_no_write_from_a_sender_that_is_cut_off_too` there is expected to fail.
