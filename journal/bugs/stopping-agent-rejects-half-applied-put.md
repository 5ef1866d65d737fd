# A put that was under way when the agent got SIGTERM was "rejected", and had overwritten megabytes

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** The sender got `bad_key`, and a local program found up to 7 MB of the put in the region.

**Cause.** The agent revokes its region as it stops, and [a revocation in mid-put was called a rejection](revoked-put-lands-and-says-bad-key.md).

**Fix.** That of the other bug.

**Test.** The same.
