# With addresses from before a restart, fenced flags stood over failed blocks

**Status:** fixed.

**Found by** independent testing of the libfabric provider, as a lead.

**How it showed.** A random load used selections and reorderings of two nodes' lanes, and kept them while the nodes restarted with some of their
ports. In three of four runs of 15 s, 10 to 18 fenced flags succeeded over a failed or torn block.

**Cause.** Not traced case by case: the fence depended on which `Peer`s had been joined.

**Fix.** [One invariant](fabric-add-passes-block-by-later-lane-after-restart.md). The same load then had none in ten runs.

**Test.** `Model.NoWritePassesAFenceOrLandsLateWhateverHappensToAddressesAndNodes` in tests/fabric_model, which fails without the fix. It has
such addresses, and a shared private lane that is inserted alone.
