# Rare puts from hidden memory took lanes down every few seconds

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights, on ea3e00eb.

**How it showed.** A process put from `memfd_secret` every 1.5 s. Each fabric lane was logged as down 6 to 9 times in 20 s, where the manual says twice.

**Cause.** A mover that had lasted for a second cleared its lane's backoff, though it had only been idle.

**Fix.** It has to last for the longest backoff, 10 s. To clear the backoff after a read that succeeded would not keep the bound: ordinary puts may succeed between the hidden ones, and the origin is not told why its target hung up.

**Cost.** A lane that loses a busy connection more often than every 10 s, for any reason, comes to carry bytes for up to 10 s after each loss.

**Test.** `MoversThatFailAtEachRareUseComeToBeTriedEveryTenSeconds` in tests/protocol/references_test.cpp.
