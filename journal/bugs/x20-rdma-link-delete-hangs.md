# `rdma link delete` hung for as long as a node ran

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** The command had not returned after 20 s, and the node went on making queue pairs on that device.

**Cause.** The kernel waits for Soft-RoCE's contexts to be closed, and tells them nothing. A node closed a device only when it had lost its GID, and one that is being removed keeps those.

**Fix.** The device's thread looks twice a second for its entry in sysfs, which goes first. That, a fatal event or a broken descriptor makes the device lost: its connections fail, and it is closed with the last of them. The next setup looks for a device afresh. Without sysfs only the other two signs are seen, and a forked child still holds its copy until `exec`.

**Test.** `RdmaCard.ThatIsBeingRemovedFailsItsConnectionsIsLetGoAndIsUsedOnceItIsBack` and `RdmaLanes.ADeviceCanBeRemovedAndAddedUnderLoad` in tests/rdma, which fail without the fix. The fatal event of a real card has not been tried.
