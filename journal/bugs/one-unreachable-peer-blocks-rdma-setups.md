# One peer that RoCE could not reach made sound peers' new endpoints fail

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** While a member that only TCP reached kept dialling, new endpoints between two sound nodes waited for seconds or got `peer_failed`.

**Cause.** One thread did all of a lane's setups, and moving a queue pair to RTR blocks for a second while ARP goes unanswered.

**Fix.** That step has threads of its own, which take one setup for each peer at a time. They are started as needed, up to 64 for a lane, and peers that were not found last time get at most 32. So a lane has two more threads as a rule, and a setup one more wakeup. If over 64 peers become unreachable at once, others wait a second for each 64, once. Resolving the neighbour beforehand was not chosen: it would repeat the kernel's choice of route, and an entry can lapse between the two.

**Test.** `RdmaCard.APeerThatCannotBeFoundHoldsUpNoOthersSetup` in tests/rdma, which fails without the fix, and `RdmaJoiners` in tests/lanes.
