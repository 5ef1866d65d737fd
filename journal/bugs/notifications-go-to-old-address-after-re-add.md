# After a renumbered peer is added again, its notifications still go to the old address

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** A peer's host is renumbered. The sender makes one `send_notif`, removes the peer, adds its new metadata, and makes another. The control leaves the first out. It is accepted, and has not arrived after 20 s, in 4 of 4 runs. In one longer run, both were dropped after ten minutes.

**Cause.** The queue is found by incarnation, and keeps the `Peer` of its first message. All later ones are sent to that address.

**Fix.** Adding an agent redirects every endpoint to that process, by `Transfers::redirect()`.

**Test.** `ALivingPeer.ThatHasMovedGetsWhatWasWaitingForIt` in tests/transfers/process_test.cpp.
