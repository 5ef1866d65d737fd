# With CUDA IPC, a handler that revoked never returned

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights, on ea3e00eb.

**How it showed.** A peer gave up a get and closed its endpoint, while the owner's handler revoked the grant. Within about 40 rounds `revoke()` hung for good.

**Cause.** The peer's hang-up closed half of the mover, which was then `closing`. A revocation closed only a mover that was `open`, and waited for this one. The connection would have closed it, but needed the handler's lock.

**Fix.** A revocation closes the mover at any stage. It costs nothing.

**Test.** `AHandlerRevokesALoanWhoseMoverHasBegunToCloseByItself` in tests/same_host/card_test.cpp.
