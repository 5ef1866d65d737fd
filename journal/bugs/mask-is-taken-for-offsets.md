# A boolean mask was taken for offsets

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** `put_pages` with a mask in place of offsets succeeded, and moved the bytes at offsets 0 and 1.

**Cause.** Only a `PagePool` refused masks.

**Fix.** Both use one check.

**Test.** `test_a_mask_is_not_taken_for_offsets` in bindings/python/tests/borrowing_test.py.
