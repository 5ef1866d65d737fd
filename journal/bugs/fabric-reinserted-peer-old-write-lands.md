# After a peer was removed and inserted again, a failed write landed on later, confirmed ones

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A peer was paused for over 2 s with a write on its way. The application read the error, called
`fi_av_remove` and `fi_av_insert`, and wrote again. The new writes completed, and the old one then overwrote them, in 19
of 20 rounds. Closing the endpoint and opening another did the same.

**Cause.** Removal destroyed the `stile::Endpoint`. The target took the new one for an unrelated origin, so nothing ever
told it that the old one's work was void. The sticky error went too, even if its entry was unread.

**Fix.** An endpoint that has failed, or has work outstanding, goes to the domain's `Leftovers` and is reset. Until the
target has answered that, operations on that node are held, on every endpoint of the domain, and they fail if it does
not answer. A peer that is inserted again while an error is unread starts out failed.

**Cost.** One handshake more before the first new operation. An idle endpoint is kept for each such peer that never
returns. At first the reset went by the old address, which [could bar a living peer](fabric-leftover-bars-successor-for-good.md).

**Test.** `Recovery.AWriteThatFailedDoesNotLandOnOneMadeAfterItsPeerWasInsertedAgain`,
`.AWriteThatARemovalCancelledDoesNotLandOnALaterOne`, `.AWriteOfAClosedEndpointDoesNotLandOnOneOfItsSuccessor` and
`.InsertingAPeerAgainDoesNotLetASignalPassAnUnreadError` in tests/libfabric/recovery_test.cpp, which fail without the
fix.
