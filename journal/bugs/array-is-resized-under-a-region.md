# A NumPy array could be resized under its region

**Status:** fixed in part: `ctypes.resize` still frees a buffer that is in use.

**Found by** an independent model that tested the Python package.

**How it showed.** After `resize(n, refcheck=False)`, a peer's put changed unrelated arrays.

**Cause.** NumPy does not count its exports.

**Fix.** Borrowing keeps a weak reference to the array that owns the memory, and NumPy then refuses. `ctypes.resize` has no such lock.

**Test.** `test_an_array_cannot_be_resized_under_its_region` in bindings/python/tests/borrowing_test.py.
