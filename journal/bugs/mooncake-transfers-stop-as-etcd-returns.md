# Transfers to a busy Mooncake peer stopped for three seconds each time that etcd came back

**Status:** fixed. It was never released.

**Found by** independent testing of the fixes to the Mooncake engine.

**How it showed.** Etcd was down for six seconds, while a sender wrote to one peer every 20 ms. The writes went on through the outage. The first after it took 3.05 s.

**Cause.** The wait for [a restore that the sender has missed](mooncake-first-write-after-restore-lands-in-ousted-process.md) fell on any process that had not renewed for five seconds and that etcd had not vouched for in the last two. After an outage that is every process.

**Fix.** One that has been used without etcd's word in the last two seconds is not overdue. If it has lost its name, it has been [getting the writes](mooncake-name-stays-with-ousted-process.md) all through the outage, and the sender asks etcd before each until it says that it is safe.

**Test.** `test_nor_is_it_kept_waiting_as_etcd_returns` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
