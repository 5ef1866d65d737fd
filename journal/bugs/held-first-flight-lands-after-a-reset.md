# A first flight that a relay had held landed after a reset

**Status:** fixed.

**Found by** an independent model that tested [the shorter first contact](../a-shorter-first-contact.md), which it came with. It was never released.

**How it showed.** A relay held an endpoint's first hello and put. The endpoint was reset, and a later put was confirmed. The target, with 512 MiB of departed sessions, forgot that one early. The first put then landed over the later one, in three runs of three.

**Cause.** The reset had begun a session under a new number, and only that session shut the first hello out. The reserved number had never begun, so it was not among the forgotten.
The first design kept only the highest forgotten number, which covered this. Telling them apart, to cure a false `peer_restarted`, uncovered it.

**Fix.** To forget a session recalls its node's earlier reservations, as a debt does. Their connections are closed unread, and an origin that still wants its work sends it again.

**Test.** `Sessions.OneThatAResetBeganTakesEarlierReservationsWithItWhenItIsForgotten` in tests/node/roster_test.cpp. `FirstContact.ThatItsNodesDebtHasOvertakenAppliesNothing` shows that a recalled connection is not read.
