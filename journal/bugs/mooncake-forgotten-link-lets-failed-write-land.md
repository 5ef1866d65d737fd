# A failed Mooncake write landed on a later one, if its peer had lost its name in between

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A relay held a write, which gave -1. The peer hung, a successor had its name for a while, and the sender met some other peer. Then the first had its name back, and a write
to it gave 0. The relay delivered, and the buffer had the failed write's bytes.

**Cause.** Each new link swept away those that no name led to, even one whose reset had failed. The process then got new endpoints, which could not shut out the old ones' bytes.

**Fix.** At first a link with a failed write was kept until a reset had succeeded, up to 1,024 of them. Now each link is a writer of its own, and [tickets](../tickets.md) keep them apart.

**Test.** `test_a_failed_write_never_lands_on_a_later_one_though_no_name_led_to_its_peer_in_between` in bindings/python/tests/mooncake_test.py, which fails without the fix.
