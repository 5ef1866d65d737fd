# A NumPy array could be resized under its region

**Status:** fixed in part: `ctypes.resize` is not refused for memory that Stile was given through a pointer or a PyTorch tensor.

**Found by** an independent model that tested the Python package.

**How it showed.** After `resize(n, refcheck=False)`, a peer's put changed unrelated arrays. A later tester showed the same with `ctypes.resize`.

**Cause.** Neither NumPy nor ctypes counts its exports.

**Fix.** Borrowing keeps a weak reference to the array that owns the memory, and NumPy then refuses. ctypes has no such lock, so Stile wraps `ctypes.resize` in place, and raises `BufferError` for a borrowed object. That was run with Python 3.11. A Python in which that function has another calling convention is left alone.

**Test.** `test_an_array_cannot_be_resized_under_its_region` and `test_nor_can_a_buffer_of_ctypes` in bindings/python/tests/borrowing_test.py.
