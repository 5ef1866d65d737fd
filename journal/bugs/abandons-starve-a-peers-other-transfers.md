# A stream of abandoned transfers starved the peer's others for good

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Beside a push of 32 MiB at 100 Mbit/s, a short push began every 20 ms, and was abandoned after 50. In 20 s the long one landed at most 6 MiB, and it never failed.

**Cause.** Each `abandon()` reset the shared endpoint, and every batch began again. The resent batches made the next short push late too.

**Fix.** One batch of what such a reset has cut short must land before the next. Meanwhile an abandoned transfer waits as a cancelled one does, unless the endpoint gets no further for a second. A fixed pause between resets would only have moved the bug to a slower link.

**Cost.** A second `abandon()` can take as long as 1 MiB needs to land, or up to two seconds if the peer falls silent. A lone one is as quick as before.
At first the whole window had to land. The long push then took 3.4 s and resent 31 MiB, but a second `abandon()` took 13.9 s at 5 Mbit/s. Now those are 4.1 s, 92 MiB and 1.1 s, in one run each.

**Test.** `ASecondAbandon` in tests/transfers/feeder_test.cpp.
