# An interrupt in NIXL's `get_new_notifs()` lost confirmed notifications

**Status:** fixed.

**Found by** an independent model that tested NIXL.

**How it showed.** A signal handler raised during the call. Of 6,000 notifications whose transfers were `DONE`, none arrived.

**Cause.** They were drained into a temporary, which the exception dropped. `check_remote_xfer_done` could lose one likewise.

**Fix.** The outermost frame puts them back on any exception. `check_remote_xfer_done` makes no call once it has removed one.

**Test.** In bindings/python/tests/nixl_keeping_test.py: `test_an_interrupt_loses_no_notification`.
