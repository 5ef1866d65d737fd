# A Mooncake peer of wire version 5 that gained a lane was taken to have been replaced

**Status:** fixed. It came with [asking etcd about such peers](mooncake-name-stays-with-ousted-process.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** The peer's card came up late, or was renumbered, while its sender was idle. Etcd then stopped, and every write to the living peer gave -1 until it was back.

**Cause.** Any change of the address in etcd counted as a successor.

**Fix.** Only an address that has no lane in common with the known one does.

**Cost.** A successor that spells one lane alike, such as a private one, was then noticed only by a transfer while etcd answered, as in 0.2.0. The sender now asks that node which process it is.

**Test.** `test_one_that_tells_no_times_is_not_replaced_by_gaining_a_lane` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix.
