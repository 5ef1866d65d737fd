# Python's flush raised a failure that had been seen, and never the later one

**Status:** fixed.

**Found by** an independent model that tested the Python package and the connectors.

**How it showed.** Two blocks failed, and the program waited for the first. `flush()` raised that error again.

**Cause.** The outbox kept only the first error, and a count.

**Fix.** It keeps each error that may yet be the first.

**Test.** `test_a_flush_raises_the_first_failure_that_no_wait_has` in bindings/python/tests/inbox_test.py.
