# Writes in doubt belong to the process

**The problem.** A push that has failed may lie in the network or the receiver's sockets. Only its own endpoint's reset shut it out, so [a later push by another address](bugs/failed-push-lands-on-later-by-another-address.md) could be overwritten. Three earlier fixes had each closed one such way in.

Only the last option was built. The others were judged by reading.

| Option | Why not |
|---|---|
| One feeder for each process | Addresses may be choices of lanes or relays, and the process behind a `host:port` is known only later. A second `Transfers` would still have its own |
| Report a failure only once its lease has ended, as NIXL and Mooncake do | `peer_failed` would take up to four seconds, where the brief says two |
| Hold new work until the other feeders have reset or expired | Sound lanes would wait two seconds for dead ones. Expiry does not stop a copy that a GPU's driver has |
| Make every endpoint's failure a debt | A debt has all the node's endpoints to that process dial again, and past 256 processes all its endpoints. A bad key would disturb siblings, and an outage would end in a storm of dials |
| Note the failure, and make it a debt only when another feeder wants that process | Chosen |

A debt already did what was needed: the next hello has the process close the node's earlier sessions and finish their copies. So the wire is unchanged, and a sender with one address never pays.

At first a debt was made even while the failed feeder's own reset was under way. An independent model then starved a sibling endpoint with a stream of abandoned pushes, each followed by a push by another address.
So pages now wait up to half a second for such a reset, and only work that began after the failure counts.

A debt goes by the node's key, so it cannot reach across nodes. Each of libfabric's domains is a node, and there [the close waits](bugs/fabric-closed-domains-write-lands-on-the-next.md).
