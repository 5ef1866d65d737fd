# A forgery that was marked as lent was not counted as damage

**Status:** fixed.

**Found by** independent testing of signed connections.

**How it showed.** A relay with no key changed 40 chunks and set the lent flag in their seals. None was accepted, but `damaged_connections`
stayed at 0 at both ends, so no alert fired. The target counted broken loans, and the origin nothing.

**Cause.** The flag chose how to report a chunk that had failed the very MAC that covered the flag.

**Fix.** With a key, the check of a lent chunk's seal is a MAC of its own. An origin takes any mismatch for damage, since a target lends nothing.

**Cost.** A second, short MAC for each 24 KiB that is lent under a key.

**Test.** `Signed.OnlyItsSenderCanExcuseAChunkAsLent` in tests/lanes/signet_test.cpp, which fails without the fix.
