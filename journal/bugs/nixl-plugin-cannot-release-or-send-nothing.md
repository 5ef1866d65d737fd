# Under NIXL 4d7fb52 the plugin cannot cancel on release, or run an empty transfer

**Status:** open; no fix is possible in a plugin.

**Found by** an independent model that tested NIXL.

**How it showed.** Releasing a running transfer raised and cancelled nothing. A transfer of no descriptors was refused.

**Cause.** NIXL refuses both before it asks a backend. At that commit `releaseXferReq` calls only `checkXfer`, as any poll does, and returns an error while that says that the transfer runs. `nixlMemSection::populate` and `makeXferReq` refuse an empty list.

**Fix.** A plugin cannot tell that release from a poll, and never sees the empty transfer. Both refusals are loud. The plugin does implement that commit's `cancelXfer`, and the manual says to use it. This is from reading NIXL's source.

**Test.** None: CI has no NIXL.
