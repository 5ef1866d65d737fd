# A stream of abandoned transfers starved the peer's others for good

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Beside a push of 32 MiB at 100 Mbit/s, a short push began every 20 ms, and was abandoned after 50. In 20 s the long one landed at most 6 MiB, and it never failed.

**Cause.** Each `abandon()` reset the shared endpoint, and every batch began again. The resent batches made the next short push late too.

**Fix.** What one such reset has cut short must land before the next. Meanwhile an abandoned transfer waits as a cancelled one does, unless the endpoint gets no further for a second. A fixed pause between resets would only have moved the bug to a slower link.

**Cost.** A second `abandon()` can take as long as the window needs to land, or up to two seconds if the peer falls silent. A lone one is as quick as before.

**Test.** `ASecondAbandon` in tests/transfers/feeder_test.cpp.
