# After `fi_enable`, a libfabric operation could wait for ever

**Status:** fixed.

**Found by** the provider's model test, in one history of 10,000.

**How it showed.** An operation had no outcome, and neither had any later one on its peer.

**Cause.** [A spare `Peer`](fabric-enable-forgets-learnt-lanes.md) had asked its node with no work of its own, and so still counted as answered. It then took over another's failure,
and was reset. As a stranger it waited for an answer, and never asked.

**Fix.** A reset forgets the answer.

**Test.** `Model.NoWritePassesAFenceOrLandsLateWhateverHappensToAddressesAndNodes` in tests/fabric_model, whose seed 1518 hangs without the fix.
