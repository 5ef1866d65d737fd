# `stile transfers` left out transfers that waited for a CUDA event

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A node with a stuck GPU looked idle.

**Cause.** Only the feeders' lists were walked, and such a transfer is in none.

**Fix.** Those that wait for events are listed too.

**Test.** `AwaitedEvent.ItsTransferIsListedAmongThoseThatRun` in tests/devices, on the stand-in driver.
