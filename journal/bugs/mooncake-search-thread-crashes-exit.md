# A normal exit could end in SIGSEGV if a daemon thread was probing a Mooncake peer

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Daemon threads called `send_probe` in a loop, and the main thread returned. About one exit in a hundred crashed.

**Cause.** Every search for a name starts a Python thread. One that first runs once the interpreter is finalizing uses a thread state
that has been freed.

**Fix.** The package starts no thread once its exit hook has begun, and the hook waits until those that were started have run. A search is
then made on its caller's thread. The thread that tends dropped endpoints is started in the same way.

**Cost.** During an exit, a probe, or a transfer to a peer that has fallen silent, can wait out an etcd that hangs. [Other transfers](exit-handler-waits-for-etcd-each-transfer.md) do not.

**Test.** `test_no_thread_of_a_daemons_probes_is_left_as_the_interpreter_ends` in bindings/python/tests/mooncake_test.py,
which fails without the fix.
