# A peer's dispute killed a seed whose mapped checkpoint was being rewritten

**Status:** fixed. It was caused by [a fix](../weights-by-content.md), and was never released.

**Found by** an independent model that tested that fix.

**How it showed.** A seed offered a mapped file, which a trainer went on truncating and saving. A worker disputed a chunk, and five seeds of eight died of `SIGBUS`. So did every `offer()` of a mapping whose file was already too short.

**Cause.** The digests read the program's memory without the guard that a peer's access has.

**Fix.** They use `os::try_access`. `offer()` gives `invalid_argument`, and in a dispute a chunk that has gone counts as changed.

**Test.** `AnOffer.OfAMappedFileThatHasBeenTruncatedIsRefused`.
