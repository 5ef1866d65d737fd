# A normal exit could crash while another thread shook hands with etcd

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** Daemon threads waited for names in an https etcd, and the main thread ended. 23 of 150 exits were SIGSEGV.

**Cause.** `exit()` runs OpenSSL's handler, which freed its locks and tables under the threads that were using them.

**Fix.** libcurl is called in steps that never wait for the network (src/registry/http_client.hpp). A handler that runs before OpenSSL's waits
for the steps under way, for five seconds at most, and no TLS step begins after it. Each step frees OpenSSL's state for its thread, which the
thread's end would otherwise do at any moment.

**Cost.** A TLS request fails once that handler has run. So a `NameClaim` in a static object that is older than the first `Registry` cannot
withdraw its name over https, and leaves it to the lease.

**Test.** `test_an_exit_while_daemons_shake_hands_with_etcd_is_clean` in bindings/python/tests/tls_test.py, which fails without the fix.

A C program that left `main` with sixteen claims over https exited cleanly in 300 runs of 300, whether it left them alone or released them from an exit handler.
