# While a clock was slewed, a Mooncake write succeeded into a later buffer

**Status:** fixed at the sender, whatever its peer's release. A sender of an earlier release still has it.

**Found by** an independent model that tested public reports.

**How it showed.** A write met an outage of 10 s, while its receiver's clock was hurried by 83,333 ppm. Half a second after the call, its address was registered anew. It gave 0, and overwrote the new buffer: 4 runs of 4.

**Cause.** The engine took 500 ppm for the most that a clock is slewed.

**Fix.** Both ends [use the raw clock](../slewed-clocks.md#mooncakes-registrations), which nothing slews.

**Test.** bindings/python/tests/mooncake_slew_test.py, with stand-ins for the clocks.
