# A write landed after a reset, at a peer on a wildcard of which one card had moved

**Status:** fixed. Version 0.2.0 has it, and [the fix for a lane that the peer never had](lane-peer-never-had-locks-out.md) brought it back.

**Found by** independent testing of that fix.

**How it showed.** A peer listened on `0.0.0.0` and advertised its first card. An endpoint had a second address of it as a fallback that had never answered, and that lane was cut off. The peer was paused with a swap under way,
and its first card went to a machine of the same name. A reset gave `ok` there, and the swap then landed at the peer.

**Cause.** A lane that the peer did not list was taken for one that it lacked. But a wildcard listens at addresses that it does not list, and a relay may lead to a listed lane, such as one on loopback.

**Fix.** A verdict of version 7 says whether its node is on a wildcard. The rule holds only for a peer that says that it is not, and only if the endpoint dials every lane that the peer told of.

**Cost.** Other peers have the lock-out back, those of earlier releases among them.

**Test.** `MovedCardTimed.NorIfALaneThatIsCutOffLeadsToThePeersWildcard` and `NorIfItLeadsByARelayToThePeersLoopback` in tests/ports/identity_test.cpp, and `UnlistedLane.OrIfThePeerIsTooOldToTellOfAWildcard` in tests/node/peer_lanes_test.cpp. They fail without the fix.
