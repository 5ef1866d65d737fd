# While every member of etcd was slow, the first Mooncake transfer to a living peer failed

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Three members each answered in 1.4 s, where a request may take two. The first write to a peer gave -1.

**Cause.** A search that etcd keeps waiting [asks each member by itself too](mooncake-dead-peer-waits-for-silent-etcd.md), and goes on with whichever registry answers first. With equally slow members, that was the one that has them all.
Its `connect` [shares 3.5 s among the members](connect-overruns-when-etcd-hangs.md), and so left each before it had answered.

**Fix.** Once it has asked the members one by one, the search goes on with one of those, which then has the whole of a request's time.

**Cost.** With several members that take over half a second, a search takes half a second longer.

**Test.** `test_nor_does_one_whose_members_all_answer_just_in_time` in bindings/python/tests/mooncake_timed_test.py, which fails without the fix with three or five members.
