# After `faulthandler.disable()`, a peer could kill the process by `SIGBUS`

**Status:** fixed, but for the rest of the tick (1 to 10 ms) in which a busy node's handler is displaced.

**Found by** an independent model that read the handling of page faults.

**How it showed.** `faulthandler` was enabled before the first registration, and disabled after it. A get from a
truncated file then killed the target.

**Cause.** `disable()` puts back the handlers that it had found, over Stile's.

**Fix.** The package follows each `disable()` with a registration, which installs them again. Whatever else displaces them is [found out at an access](../surviving-page-faults.md#staying-in-front), once a tick.

**Test.** The cases named `disabled` and `displaced` in page_faults_test.py, and `TheDefaultAction` and `ALaterHandlerThatPassesNothingOn` in tests/values.
A process has one handler for a signal, and nothing tells a library of a change. Even a check at each access would leave a gap before the access.
