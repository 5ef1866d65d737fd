# A drain waited for good for a sender that had ended

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** In two ways, both new since 0.4.0:

- A sender was restarted while one lane was cut for a second. Its receivers then could not drain for minutes: 7 of 40 drains in a rolling restart with short cuts.
- A drain timed out and named a busy sender, which the operator stopped. Every later drain waited for it.

**Cause.** In the first, the lane's hang-up was lost, and a sender with a connection is taken to live. In the second, the drain saw a connection in one call and no session in the next, and inferred that the sender had been cut off.

**Fix.** Once a sender's ports refuse or lead elsewhere, the drain has TCP probe its connections, which a dead one's host resets. And nothing is inferred between two looks: a draining node's roster notes the sessions that were cut off as it forgets them.

**Test.** tests/scenes/drain-ends-beside-a-half-open-lane; `AMuteSender.IsGoneIfItHungUpAndWasForgottenBetweenTwoCalls` and `ButNotIfItWasCutOff` in tests/operations.
