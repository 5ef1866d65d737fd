# A released WRITE lands over a later one that was DONE and announced

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** One of the receiver's cards gets its address after the first metadata was made. A WRITE is delayed by full queues, and released. The sender removes the peer, adds its fresh metadata, and writes the same page. In the control the card had its address from the start. The later WRITE is DONE, its notification arrives and the page is right. Then the older bytes replace it. 5 of 5 runs.

**Cause.** The same process now has another address. `feeder_for` matches by address too, so it opens a second endpoint. Only the first endpoint's reset would shut the old write out, and the sequencer relies on that.

**Fix.** With `Transfers::make_failures_final()`, a push in doubt ends only after a reset or once its lease has expired. That costs about two seconds more when the peer is silent. A copy that had begun could still finish, until [a debt](failed-push-lands-on-later-by-another-address.md) waited for it.

**Test.** `AFinalFailureTimed.IsNotReportedBeforeItsWritesHaveExpired` in tests/transfers/process_test.cpp. It checks the wait, and not the late bytes, which need a network with queues.
