# A call on an endpoint from `connect_to_process` is handled by another process

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** `connect_to_process` is given an address with an incarnation. Before the endpoint's first work, that process restarts on the same ports. The sender then makes a call. It never resets. The new process runs the handler, and the call completes `ok`. 5 runs of 5. An endpoint from plain `connect` may do so (identity.md), but this one exists to rule it out. Transfers and outboxes escape only because each compares `peer_incarnation()` itself.

**Cause.** The named process is only preferred when dialling. Once every lane leads to the successor, `PeerIdentity` accepts it. `Origin::check_owner` knows only the owners of handles, and a call has none.

**Fix.** A pinned endpoint's `Origin` keeps its process across resets, and fails all work for any other unsent, calls and pings too.

**Test.** `AReplacedPeer.AnswersOnlyTheResetsOfAPinnedEndpoint` in tests/transfers/process_test.cpp.
