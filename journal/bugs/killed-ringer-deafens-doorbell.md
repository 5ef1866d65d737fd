# A process that was killed as it rang a shared doorbell left its sleepers deaf

**Status:** fixed.

**Found by** independent testing of the core.

**How it showed.** About one SIGKILL in 1,700 of a busy ringer left a sleeper in another process that no later ring woke.

**Cause.** `ring()` cleared the bit that says someone sleeps, and then made the system call. If it died between the two, later rings saw no sleeper.

**Fix.** The kernel does both in one step (`FUTEX_WAKE_OP`).

**Test.** `Doorbell.ARingerThatIsKilledHalfWayDeafensNobody` in tests/values/doorbell_test.cpp, which fails without the fix.
