# A NumPy array could be resized under its region

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** After `resize(n, refcheck=False)`, a peer's put changed unrelated arrays. A later tester showed the same with `ctypes.resize`.

**Cause.** Neither NumPy nor ctypes counts its exports.

**Fix.** Borrowing keeps a weak reference to the array that owns the memory, and NumPy then refuses. ctypes has no such lock, so Stile wraps `ctypes.resize` in place, and raises `BufferError` for an object that has any borrowed byte. It goes by address, since at first it went by object, and missed memory that was given through a pointer or a tensor. That was run with Python 3.11. A Python in which that function has another calling convention is left alone.

**Test.** `test_an_array_cannot_be_resized_under_its_region`, `test_nor_can_a_buffer_of_ctypes` and `test_nor_one_that_was_given_by_its_address` in bindings/python/tests/borrowing_test.py.
