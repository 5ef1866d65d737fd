# A hung member of etcd cost a node that was out of descriptors its name

**Status:** fixed. It came with [requests that stay open](connect-fails-while-every-member-answers.md), and was never released.

**Found by** independent testing of that fix.

**How it showed.** A process was at its limit of descriptors, and renewed its name over a connection that it had. That member of etcd hung, and the other two were well. The name expired and did not return, in 3 runs of 3.

**Cause.** The next members were asked while the first request still had its socket, so they failed for want of a descriptor. Only an answer changed which member came first, so every renewal failed alike.

**Fix.** A first member that fails after the next was asked is not first the next time. One renewal still fails, and the name stays.

**Test.** `SlowEtcdTimed.AMemberThatHangsDoesNotKeepTheLastDescriptorForGood` in tests/registry/outage_test.cpp, which fails without the fix.
