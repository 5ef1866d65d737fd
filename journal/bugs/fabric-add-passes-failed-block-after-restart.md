# After a peer's restart, a fenced add by a second index was applied though the block by its new name had failed

**Status:** fixed.

**Found by** independent testing of the libfabric provider.

**How it showed.** A peer restarted on its first port, and its new name was first used while a write to the dead process was outstanding. The block failed with that write.
The add behind it, by one of the new lanes or by the same name inserted again, landed.

**Cause.** The new name was joined to the dead process's busy `Peer`, by its first lane, and that kept its old name. So the second index found no match, and had no error.

**Fix.** That for [nodes with one private lane](fabric-whole-names-with-one-private-lane-are-one-peer.md): a new name has its own `Peer`, which takes over only the failure.

**Test.** `Recovery.ABlockThatFailsWithADeadProcessStopsASignalByALaneOfItsSuccessor` in tests/libfabric/recovery_test.cpp, which fails without the fix.
