# A peer's put killed a receiver whose file was truncated or could not grow

**Status:** fixed, but for one tick after the program [displaces the handler](faulthandler-removes-the-fault-handler.md).

**Found by** an independent model that tested the operator's tools.

**How it showed.** A put into an agent's truncated file, or into a sparse file on a full tmpfs, ended the receiver
with SIGBUS.

**Cause.** I/O threads touch regions with ordinary loads and stores, and nothing handled a fault.

**Fix.** [Each access to a region can be cut short](../surviving-page-faults.md), and its operation is then rejected
with `out_of_bounds`. A put says `cancelled`, as any does that may have been applied in part.

**Test.** `LostMemory` in tests/node, and bindings/python/tests/page_faults_test.py for the signals that are passed
on.
