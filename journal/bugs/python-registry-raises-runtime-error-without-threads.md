# At the limit of threads, a registry's calls and Mooncake's transfers raised `RuntimeError`

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** With `RLIMIT_NPROC` reached, `Registry.find`, a transfer and a probe each raised a bare `RuntimeError`.

**Cause.** Each call runs on a thread, so that it can be interrupted. The failure to start one was not translated.

**Fix.** It is `SystemFailure`, which Mooncake's calls turn into their code. It [does not pass for an outage of etcd](mooncake-no-descriptor-reaches-ousted-process.md).

**Test.** `test_a_registry_that_can_start_no_thread_raises_one_of_our_errors` in bindings/python/tests/exhaustion_test.py, which fails without the fix.
