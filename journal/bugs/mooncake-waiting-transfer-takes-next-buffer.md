# A Mooncake transfer that waited for a slow peer used the next request's local buffer

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** While a call waited for its opening round trip, another thread unregistered its buffer and registered the
memory again. Reads overwrote the next request's bytes, and writes sent them and gave 0.

**Cause.** The local registrations were looked up only after the peer had answered.

**Fix.** Registrations have serial numbers. A call notes the next one as it begins, and fails rather than use a buffer from that
one on.

**Test.** `test_a_transfer_that_waits_for_a_slow_peer_never_takes_a_later_buffer_of_ours` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
