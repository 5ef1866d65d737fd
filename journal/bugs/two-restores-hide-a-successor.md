# Two restores of etcd can let writes reach a replaced Mooncake engine

**Status:** open.

**Found by** reasoning about the fix for [short outages of etcd](x25-flapping-etcd-fails-transfers.md), which made it possible.

**How it shows.** While a successor waits out its predecessor, etcd is restored to the old claim and then to the new one. The successor sees neither. The predecessor and its sender then lose touch with etcd.

**Cause.** The predecessor found its claim intact, so its name lease runs on past the successor's wait.

**Fix.** None was tried. To count no renewal after an outage closes it, and [fails transfers](x25-flapping-etcd-fails-transfers.md) whenever etcd flaps.

**Test.** tests/known/two-restores-hide-a-successor.
