# One write by a selection of a peer's lanes took away those that had been learnt from a lone one

**Status:** fixed.

**Found by** independent testing of the libfabric provider, as a regression from
[another fix](fabric-narrow-spelling-takes-whole-name.md).

**How it showed.** A peer was used by its first lane alone, and once by its first two. When those two died, a write by the
first index gave `FI_EHOSTUNREACH`, though the other two worked.

**Cause.** The provider took two lanes for more than one, and redirected the endpoint. But an endpoint learns the others from
a lone lane, and keeps to a selection.

**Fix.** An endpoint that was given a lone lane is not redirected if the node's snapshot shows that it has learnt more than
the new address has. A snapshot does not say which endpoint is which, so that counts only if no endpoint of the domain still
has that lane alone. Otherwise the selection is kept to, as before: its lanes may be the only way to the peer.

**Cost.** One snapshot each time that a peer which goes by a lone lane is used by an address with new lanes.

**Test.** `Recovery.SelectionsDoNotTakeAwayTheLanesThatWereLearntFromALoneOne` in tests/libfabric/recovery_test.cpp, which fails
without the fix. `.ASelectionBringsItsLanesToALoneOneThatIsDownThoughAnotherEndpointHasThemAll` shows that a redirect that is
needed is still made.
