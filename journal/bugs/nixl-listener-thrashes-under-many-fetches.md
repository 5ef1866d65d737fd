# Agents that fetched at once from a NIXL listener evicted each other

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** Of 24 agents that fetched 3.8 MB of metadata at once, seven never got it.

**Cause.** Each fetch had its own copy. At the bound a newcomer displaced the oldest, which began again and displaced the next. Sends did the same.

**Fix.** Fetches of one edition share a copy. A newcomer that finds no room gets `try_again`, unless an exchange has stood still for 2 s. Its deadline does not run while the listener answers so.

**Cost.** A send of over 64 KiB takes one more round trip, since its first round is now short.

**Test.** `NixlListenersBound.PutsANewcomerOffUntilAnExchangeHasBeenAbandoned`, which replaces the test of eviction, `NixlListener.GivesFetchesOfOneEditionOneCopyAndALaterFetchTheNext` and `NixlListenerTimed.ThatIsFullForLongerThanTheDeadlineStillTakesWhoeverWaits`.
