# With one Mooncake peer under two names, a failed write's bytes landed on a later write that returned 0

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A write to `127.0.0.1:port` failed while the peer was paused. The next, to `localhost:port`, gave 0, and in
eight of eight rounds some of its pages then held the failed one's bytes.

**Cause.** Links were kept by name, and only a reset of the endpoint that failed shuts its late bytes out.

**Fix.** Links are kept by the key of the process's table. A name only leads to one.

**Test.** `test_two_names_for_one_process_share_what_keeps_late_bytes_away` in bindings/python/tests/mooncake_test.py, which
fails without the fix. It shows that the link is shared; the tests of one name show the rest.
