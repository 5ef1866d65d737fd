# `stile ping --bandwidth` read up to 85% high behind a shallow queue

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Links of 25 MB/s read 34 to 46, and passed `--min-rate 31`.

**Cause.** It took the best of four spans. Work completes in order, so after a loss one span's bytes complete in the next.

**Fix.** The rate is that of all four together. A busy machine now lowers it more.

**Test.** `test_a_shallow_queue_does_not_make_a_link_read_fast` in bindings/python/tests/link_check_timed_test.py.
