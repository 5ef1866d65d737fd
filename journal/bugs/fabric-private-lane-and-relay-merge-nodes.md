# Nodes that list one private lane, each given with a relay, were made one peer

**Status:** fixed.

**Found by** following a lead from independent testing of the libfabric provider.

**How it showed.** Six nodes listed nothing but one private lane, as containers on several hosts do. Each was inserted as that lane and a relay of its own. With no fault, one's first fenced write went to another, and gave `FI_EKEYREJECTED`.

**Cause.** A peer asks again when another process answers with its name. Meanwhile it kept the name that its node had told, and a third node that told the same then took it in.

**Fix.** It answers for itself if the address that it goes by has a lane that the other node has not told of.

**Test.** `PrivateLaneAndRelay.NoTwoAreTakenForOne` in tests/libfabric/recovery_test.cpp, which fails without the fix.
