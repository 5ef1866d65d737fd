# Dropping `Transfers` with pushes in flight starved the node's other endpoints

**Status:** fixed in part: not if the dropped pushes had left.

**Found by** an independent model that tested the fix for [failed pushes](failed-push-lands-on-later-by-another-address.md), which caused it.

**How it showed.** On a link of 10 Mbit/s, a thread made a `Transfers` for each push, and dropped it after 20 to 80 ms. Another endpoint's train of 4 MiB took 26.5 s, against 3.7 s beside pulls.

**Cause.** Each close made [a debt](../writes-in-doubt-belong-to-the-process.md), and each debt has every endpoint to that process dial again. Nearly all of those pushes were still waiting for their handshake.

**Fix.** A close makes a debt only if its endpoint has had a write out that no reset has settled. The train then took 3.8 s.

**What is left.** Pushes of 256 KiB that are dropped after 200 ms have left, and the train took 9.9 s. After 400 ms it took 6.9 s. Each figure is of one run.
`close()` promises not to wait for the network, so it cannot reset first. To space debts out would hold up the next pushes, on fast links too. A debt that spares plain endpoints is the cure, and changes the wire. One `Transfers` with `abandon()` makes no debt.

**Test.** `AFailedPush.CostsOtherEndpointsNothingIfItIsDroppedBeforeItHasLeft` in tests/transfers. `AFailedPush.KnownIssueEachThatIsDroppedOnItsWayHasOtherEndpointsDialAgain` shows the debts that are left.
