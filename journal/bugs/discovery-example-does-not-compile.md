# The first example in docs/discovery.md did not compile

**Status:** fixed.

**Found by** independent testing of the documents.

**How it showed.** `node.publish(...).value()` has no such member with libexpected 1.0.0.

**Cause.** Nothing compiled that document's fragments.

**Fix.** The example keeps the status, and the fragments are compiled as a test. The example in
docs/operations.md names its headers.

**Test.** `examples.TheFragmentsAboutDiscoveryCompile`, which fails on the old text.
