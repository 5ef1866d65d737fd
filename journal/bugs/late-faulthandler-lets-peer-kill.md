# After a late `faulthandler.enable()`, a peer could kill the process by `SIGBUS`

**Status:** fixed.

**Found by** an independent model that checked what was left of bugs that had been called fixed.

**How it showed.** `faulthandler` was enabled after the first registration. A get from a truncated file then killed the target.

**Cause.** `faulthandler` passes a fault on by putting the earlier handler back and calling `raise`. Such a signal has no address, so Stile's handler took it for the program's.

**First fix.** The handler held back one raised signal until it had seen whether the fault recurred. But `faulthandler` still came first. It read other threads' stacks without a lock, and a file could grow back during its report:
13 targets that ran Python code died of `SIGSEGV`, and 19 whose file grew back died of `SIGBUS`.

**Fix.** Stile's handler [goes back in front](../surviving-page-faults.md#staying-in-front), so `faulthandler` never hears of a peer's fault. The first fix was deleted.

**Test.** `ALaterHandlerThatRaises` in tests/values/page_faults_test.cpp. In bindings/python/tests/page_faults_test.py, the cases named `late` and `test_a_late_faulthandler_never_hears_of_a_peers_fault`.
