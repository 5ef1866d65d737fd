# A seccomp filter that came later killed a receiver

**Status:** fixed, but for a filter that comes just as a read begins.

**Found by** an independent model that tested what the code assumes of Linux, libibverbs, CUDA, NIXL and Mooncake, on ea3e00eb.

**How it showed.** A server took some puts from its own host, and then installed a filter that kills for `process_vm_readv`. The next put ended it by `SIGSYS`.

**Cause.** The mover asked whether there was a filter only when it was made, and on whichever thread made it.

**Fix.** It asks before each call, on the thread that makes it. The pull then fails, and the next connection declines the mover. The lane is logged as down once.

**Cost.** Two `prctl` calls for each 256 KiB, which are among [the costs of the guard](killed-senders-put-lands-the-next-users-bytes.md).

**What is left.** A filter that another thread installs between the question and the call still kills. Linux has no call that does both, tells no thread that a filter is coming, and lets no process catch that kill.
The only cure is never to make the call. `/proc/PID/mem` would serve, at [two thirds of the speed](same-host-put-copies-pages-shared-by-fork.md), and a filter may kill for that too.

**Test.** `AreGivenUpUnderOneThatComesLater` in tests/same_host/choice_test.cpp.
