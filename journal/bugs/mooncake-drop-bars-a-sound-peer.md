# Dropping a Mooncake engine barred a sound peer's buffer for good

**Status:** fixed. It was caused by [the guard against a dropped engine's writes](mooncake-dropped-engines-write-lands-late.md), and was never released.

**Found by** independent testing of the fixes to the Python package.

**How it showed.** An engine was dropped with a write under way, to a peer 200 ms away. Nothing had failed, but from then on every engine of the process got -1 for those bytes.
The same came of a near peer that was paused for 0.8 s.

**Cause.** The drop gave the reset half a second. A reset takes three round trips, and any other work outlasts an outage of two seconds.

**Fix.** The drop waits until the reset succeeds or fails. Only a peer that has failed already is held to the half second. A signal handler that raises ends the wait.

**Cost.** A drop with a write under way to a peer that has just died takes two seconds.

**Since then** [tickets](../tickets.md) have replaced the bar. The drop still waits.

**Test.** `test_a_drop_waits_out_a_short_outage_even_if_interrupted` in bindings/python/tests/mooncake_senders_test.py.
