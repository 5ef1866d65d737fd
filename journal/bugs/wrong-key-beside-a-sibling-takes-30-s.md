# With a key that the peer denied, work failed after 30 s if an older endpoint was busy

**Status:** fixed in part: by reading, versions or terms that do not agree still take 30 s.

**Found by** an independent model that tried to break the shared search.

**How it showed.** In a rotation that was two steps apart, new work failed after 30.0 s, though every lane refused at once.

**Cause.** [A sibling's proof](../one-search-for-a-peer.md) put the deadline off, and a denial did not count as being turned away.

**Fix.** No proof counts once a lane has denied the key in the present silence. By reading, versions or terms that do not agree still take 30 s.

**Test.** `AKeyThatIsDenied` in tests/node/keys_test.cpp.
