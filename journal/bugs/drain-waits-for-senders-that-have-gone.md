# A drain waited for a sender that had been restarted, or had once lost a connection

**Status:** fixed. It was caused by [a fix](drain-succeeds-while-a-sender-is-cut-off.md), and was never released.

**Found by** an independent model that tested that fix.

**How it showed.** A sender that had been restarted on its fixed ports held an idle node's drain for 49 s. One that had once had a connection reset, and later closed and lost its address, held it for good.

**Cause.** The drain's reset went on to the successor, and so forgot that the old process was absent. And any connection's end that the sender had not caused marked its session as cut off for ever.

**Fix.** A sender is gone once a reset has gone on to its successor. Only a session's latest connection to end says whether it was cut off. The two scenes now take 0.2 s and 42 s.

**Test.** `Maintenance.ADrainDoesNotWaitForAPeerThatHasBeenRestartedOnItsPorts`. The second has none, since it takes over 40 s.
