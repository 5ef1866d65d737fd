# After a target had lagged, work stood still for 1.65 s on a silent fabric

**Status:** fixed in part: only where datagrams pass.

**Found by** an independent model that tested the protocol. It came with [one dial schedule](../one-dial-schedule.md).

**How it showed.** Two seconds after a target's overload had ended, its fabric was cut. Adds took 1.65 s to go by the fallback, where the last release took 0.09.

**Cause.** An endpoint believed the lag in its last acknowledgement for four seconds, and gave each step three times as long.

**What was tried.** After a pause as long as that lag, it counted for at most 128 ms, and the adds took 0.4 s.
But [a starved receiver](senders-dial-a-starved-receiver-to-death.md) then failed 84 and 1,410 blocks and resets in two runs, against 0 and 1 without, which is worse.

**Fix.** The lag is forgotten once the target has answered a sibling that asked 100 ms later, and half that lag later. Its thread has then been past this endpoint's question. The starved receiver's senders have no siblings, and nor has a lone endpoint, which still waits.

**Test.** Its first tests went with the old search. The next paragraph has those of today.

**With the watch.** A datagram waits for no I/O thread, so one is sent after 200 ms whatever the lag, and shows whether the fabric is dark. `ATargetThatLags.IsLookedForOnItsFallbackAsSoonAsDatagramsShowItsFabricDark` in tests/protocol/target_lag_test.cpp requires the fallback by 220 ms. Without datagrams it still takes twice the lag and 250 ms (`AndWithoutThemOnceItsProbesAreOverdue`).
