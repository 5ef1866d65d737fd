# Offsets that had wrapped were accepted, unless they were NumPy's or torch's

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** Page 3 was sent in place of page 131,075.

**Cause.** The guard took the width from the first element, which most containers give as Python's integer.

**Fix.** It asks the container first, and makes a list of an iterator.

**Test.** `test_offsets_that_may_have_wrapped_are_refused_in_any_container` in bindings/python/tests/borrowing_test.py.
