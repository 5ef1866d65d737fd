# While some requests to etcd failed, an ousted node never took its vacant name again

**Status:** fixed. It came with [the wait for a successor](restore-gives-the-name-to-an-ousted-node.md).

**Found by** a reading of the registry, and then shown on two agents.

**How it showed.** An agent lost its name, and its successor stopped. Two of every twelve requests to etcd failed. After 70 s the name was still vacant.

**Cause.** Each failure may be a loss of data, so each began the wait afresh.

**Fix.** It still does. But the chances that were let go by before a failure are counted too, and at four times the usual number the wait ends. A successor has then been missing from every look for that long.
The same agent had its name after 27 s.

**Test.** `Names.AnOustedNodeTakesAVacantNameInTheEndThoughEtcdKeepsFailing` in tests/registry/names_test.cpp, which fails without the fix.
