# After 65,536 lost blocks, a sound sender was told `peer_restarted` for released ones

**Status:** fixed. Deaths could always fill the book, and [an earlier fix](crashed-receiver-releases-its-blocks.md) let cancellations do it.

**Found by** an independent model that tried to break that fix.

**How it showed.** A receiver shed one sender's requests by a timeout around `with block`. At the 66th thousand, another sender's flush failed, though all its blocks had been released.

**Cause.** A full book forgot whole streams, the oldest first, whether or not they had lost anything.

**Fix.** It forgets the older half of the stalest stream that has lost any. Only a question about those gets `peer_restarted`.
At first it chose the fullest stream. A second tester spread the losses over 2,304 outboxes, and the fullest was then a sound sender's, at every flush.

**Test.** `AReleaseBook.ThatIsFullForgetsOnlyOldLosses`, and the test after it.
