# A forked child could claim a name with its parent's node

**Status:** fixed.

**Found by** independent testing of the C API.

**How it showed.** The child's claim succeeded and revoked the living parent's lease. `connect` with that node
slept out its whole timeout.

**Cause.** `Registry::claim` and `connect` did not ask whether the node was inherited.

**Fix.** Both give `closed`.

**Test.** `Names.AForkedChildCanNeitherClaimNorConnectWithItsParentsNode` in tests/registry, which fails
without the fix.
