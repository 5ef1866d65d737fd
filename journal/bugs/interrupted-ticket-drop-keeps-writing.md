# Ctrl-C in the drop of a scatter ticket let its read go on

**Status:** fixed.

**Found by** an independent model that tested the fixes for engines.

**How it showed.** A signal handler raised while the drop waited. `del` returned, and the read overwrote what the caller wrote next.

**Cause.** The ticket's `__del__` was plain Python, whose exceptions are swallowed.

**Fix.** It is the package's finalizer, which is called again if it raises. An interrupt cancels the transfer, and the drop waits for that.

**Test.** `test_an_interrupted_drop_of_a_ticket_still_waits_for_its_transfer_to_end` in bindings/python/tests/mooncake_interrupts_test.py.
