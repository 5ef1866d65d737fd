# After `faulthandler.disable()`, a peer could kill the process by `SIGBUS`

**Status:** fixed in part: C code, or a handler from before `enable()`, can still displace Stile's.

**Found by** an independent model that read the handling of page faults.

**How it showed.** `faulthandler` was enabled before the first registration, and disabled after it. A get from a
truncated file then killed the target.

**Cause.** `disable()` puts back the handlers that it had found, over Stile's.

**Fix.** The package follows each `disable()` with a registration, which installs them again. C code that does the same,
or a handler from before `enable()`, still displaces them.

**Test.** The cases named `disabled` in page_faults_test.py. Its `test_a_get_is_survived_though_the_program_has_displaced_the_handler` is expected to fail.
A process has one handler for a signal, and nothing tells a library of a change. To take it back at each access would cost a system call, and overrule the program.
