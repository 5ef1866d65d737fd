# A small put from a slow page holds up snapshots and other calls

**Status:** open. It costs only time.

**Found by** an independent model that tested the core under load.

**How it shows.** A put of up to 2 KiB has its source in a page that is slow to fault in. For as long as that takes, these wait: `snapshot()`, and so the metrics; `abandon()` of that push, and behind it all calls of its `Transfers`; and `notify()` on that endpoint, if any peer has ever drained. The last is new since 0.4.0.

**Cause.** Such a put is copied under its endpoint's lock, which those calls take.

**Fix.** None was tried. To touch the source in the issuing call would make that wait, and the page can go again before the copy. The calls could read what they need from atomics, but an idle endpoint has no room left for those.

**Test.** `ASlowPage.KnownIssueThatIsTheSourceOfASmallPutHoldsUpASnapshot` in tests/faults passes only while it sees the bug.
