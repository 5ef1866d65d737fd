# Weights whose small tensors had changed places had the same digest

**Status:** fixed. It came with [the digests](../weights-by-content.md), and no release had it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** Four small tensors in one chunk held A B B A at one seed, and B A A B at another. The seeds were not refused, and fetches succeeded with either's bytes. So did a fetch of tensors that were changed in that way after their offer.

**Cause.** A chunk's digest was the sum of its pieces' checksums, each times an odd number from its offset. That is linear, so only the sum of each value's offsets counted.

**Fix.** Each term is a hash of the checksum and the position together. It is still a sum, since a GPU's copies end in any order. The digests of the layout and of the whole offer hash their parts in order, and never had the mistake.

**Test.** `AFetchsSeeds.DisagreeIfSmallTensorsHaveOnlyChangedPlaces`.
