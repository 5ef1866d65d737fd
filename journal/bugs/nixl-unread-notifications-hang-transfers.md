# NIXL transfers hang for good once the peer has 8 MiB of unread notifications

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** each transfer carries a notification, and the peer never calls `get_new_notifs`. Ray's NIXL tensor transport does exactly that, with a four-byte placeholder on every `READ`. about 46,600 `READ`s work. The next stays `PROC`, with no deadline, error or log line.

**Cause.** only `Backend::receive` empties the node's bounded queue. The full queue answers `try_again`, and src/handoff/announcer.cpp:90 holds the transfer without limit. NIXL's API cannot show `held`.

**Fix.** In NIXL's queue, a notification that repeats its sender's last is only counted. Unread ones that differ still hold transfers at 8 MiB.

**Test.** `test_placeholders_that_nobody_reads_stop_no_transfer` in bindings/python/tests/nixl_answers_test.py.
