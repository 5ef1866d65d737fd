# A fetch into tensors of another type or shape succeeds, with other numbers

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A trainer offered `float16` of shape (2, 3). A worker that fetched into `int16` got 15360 for 1.0, and one with shape (3, 2) succeeded too.

**Cause.** Only names and sizes were compared. Python knew each type and shape, and dropped them.

**Fix.** Each tensor may have a type and a shape, whose digests are part of the offer. They travel with it, so a relay of plain bytes hides none, and are compared before the first read. C++ and C have new calls for them.

**Cost.** A program that fetched into a view of another type on purpose must pass a flat view of `uint8`.

**Test.** `AFetch.RefusesAnotherTypeOrShapeEvenFromARelayOfPlainBytes` in tests/weights/weights_test.cpp, `weights_of_another_type_are_refused` in tests/c, and `test_types_and_shapes_must_match_but_for_plain_bytes` in Python.
