# With hundreds of libfabric addresses, new regions and removals held the domain's lock for seconds

**Status:** fixed.

**Found by** independent testing of [the keys that an address keeps](fabric-forgotten-key-lets-signal-pass.md), as a regression from them, and by reading.

**How it showed.** Each of 256 peers had two indices, and each handoff used a new region. A round took 0.016 s at first, and 0.63 s after 115 regions.
Apart from that, removing 2,000 relays' addresses took 4.4 s of processor time in the model.

**Cause.** At each new key that two indices shared, all their keys were compared with those of every index that had ever shared one.
And each removal searched every index's list of those that may be its node, which for relays is all of them.

**Fix.** An index records which others have had one of its keys, and is compared only with those. Removed ones are struck from the lists together, once they are a quarter of all.
The round takes 0.012 s, and the removals 0.03 s.

**Cost.** The record of a removed address is freed later.

**Test.** `Model.RegionsThatTwoIndicesShareCostLittleMoreThanThoseOfOne` and `.RemovingThousandsOfRelaysCostsLittleMoreThanMeetingThem` in tests/fabric_model, which fail without the fix.
