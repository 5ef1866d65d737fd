# An outbox counted a reset as a rejection, for one receiver in 64

**Status:** fixed. It came with the counting of an outbox's rejections, and no release had it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** An outbox rode out a pause, and every block arrived. Its node then counted `out_of_bounds` or `access_denied`, which fires `StileOperationsRejected`.

**Cause.** Every completion's value was taken for a status. A reset's is the peer's incarnation, whose last byte can be that of such a code.

**Fix.** Only a call's value is a status.

**Test.** `test_a_reset_is_no_rejection_whatever_its_peers_incarnation` in bindings/python/tests/counts_test.py.
