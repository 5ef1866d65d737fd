# A forked child's registry hung if its parent was shaking hands with etcd

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** One thread opened https registries while another started children, which opened their own. About one child in 300 hung for ever.

**Cause.** The child inherited one of OpenSSL's global locks, held by a thread that it did not have.

**Fix.** A fork waits for the [steps in libcurl](python-exit-crashes-in-tls-to-etcd.md) that are under way, and those that have waited for one
fork go ahead of the next. It does so before it holds up the node's connections. The program's own use of OpenSSL is not covered.

**Cost.** A fork waits for a handshake's arithmetic and its reading of certificates, though never for etcd.

**Test.** `test_a_fork_while_other_threads_shake_hands_leaves_the_child_able_to` in bindings/python/tests/tls_test.py, which fails without the fix.
