# A stall was not in force while a drop with `--after-bytes` was waiting to begin

**Status:** fixed.

**Found by** independent testing of the fault injector.

**How it showed.** Both commands succeeded, and an add completed through lanes that were all stalled.

**Cause.** A connection kept one fault for each direction, and any drop displaced a stall, even one that had not begun. A fault
that had been displaced also got its whole allowance again.

**Fix.** A connection counts down every fault that matches it. It is shut when any has run out, and loses bytes when a drop has.

**Test.** `TwoFaults.*` in tests/lanes/faulty_socket_test.cpp, which fail without the fix.
