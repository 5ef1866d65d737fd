# After a late `faulthandler.enable()`, a peer could kill the process by `SIGBUS`

**Status:** fixed in part: not always if Python code is running, or if the file grows back at once.

**Found by** an independent model that checked what was left of bugs that had been called fixed.

**How it showed.** `faulthandler` was enabled after the first registration. A get from a truncated file then killed the target.

**Cause.** `faulthandler` passes a fault on by putting the earlier handler back and calling `raise`. Such a signal has no address, so Stile's handler took it for the program's.

**Fix.** During an access, the handler holds back one signal that its own process has sent to that thread, and returns. The fault then recurs with its address, and is judged as any other.
A restartable sequence is aborted by the signal and does not fault again, so its pages are probed with writes that change nothing. If no fault comes, the signal is raised again.
A second one in the same access is passed on, so a handler that installs itself again ends the process, and makes no loop.

**Not chosen.** To fail the access on any raised signal would hide a crash at another address. To drop the signal would lose a `kill -BUS`.

**Cost.** `faulthandler` comes first, so it still prints its report, and then no longer handles that signal. It reads other threads' stacks without a lock, which can itself crash if they are running.
If the memory is back by the end of the report, the fault cannot be told from a signal that was sent, and the process ends.

**What is left.** An independent model that tried to break this fix showed both: 13 targets that ran Python code died of `SIGSEGV`, and 19 whose file grew back died of `SIGBUS`. No idle one died.
To get in front of `faulthandler` after each `enable()` should cure both, and has not been tried. `ALaterHandlerKnownIssue` shows the second, with a stand-in for `faulthandler`.

**Test.** `ALaterHandlerThatRaises` in tests/values/page_faults_test.cpp. In bindings/python/tests/page_faults_test.py, the cases named `late` and `test_a_write_is_survived_though_faulthandler_came_later`.
