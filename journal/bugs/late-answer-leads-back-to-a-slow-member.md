# Other calls to a registry led its renewals back to a slow member of etcd

**Status:** fixed.

**Found by** a reading of the registry, and then shown on a Python program.

**How it showed.** One member of three took 1.8 s to answer. A program held a name, and three of its threads called `find`, as a Mooncake sender's own threads do. In 20 s, 33 requests went to the slow member, 6 of them renewals.

**Cause.** Every answer made its member the preferred one, even if a renewal had left that member while the request was under way.

**Fix.** An answer from the member that was asked first changes nothing, unless it moves on. The same program then sent it 4 requests, one of them a renewal.

**Test.** `SlowEtcd.ALateAnswerDoesNotLeadBackToAMemberThatARenewalHasLeft` in tests/registry/outage_test.cpp, which fails without the fix.
