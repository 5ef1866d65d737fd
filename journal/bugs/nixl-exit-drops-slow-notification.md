# NIXL's exit gave up on a notification that was still moving

**Status:** fixed.

**Found by** an independent model that read the known issues.

**How it showed.** `send_notif` of 1 MB on a sound link of 2 Mbit/s, and then the exit. Its status was 0, and the notification was lost.

**Cause.** The exit and `close()` waited two seconds, whatever the progress.

**Fix.** They wait until no message that was queued before the call has moved for two seconds. Later messages do not count, so another thread cannot prolong the wait.

**Test.** `test_the_end_waits_for_a_notification_that_is_still_moving` in bindings/python/tests/nixl_notifications_test.py, which fails without the fix.
