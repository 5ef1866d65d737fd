# `Outbox::unreleased()` lags by more than 64 MiB or 256 blocks

**Status:** open.

**Found by** an independent model that tested the core under load.

**How it shows.** While the receiver keeps 600 blocks, the list has up to 867 that have been released, against 259 if it keeps none. That errs on the safe side, but costs memory with Python's `keep_buffers`.

**Cause.** `ReleaseTracker::add` sweeps once it holds twice what the last sweep left, plus 64 MiB.

**Fix.** None was tried. Without the doubling, the questions for each block would grow with what the receiver keeps.

**Test.** [tests/known/unreleased-lags-beyond-its-bound](../../tests/known/unreleased-lags-beyond-its-bound), which is expected to fail.
