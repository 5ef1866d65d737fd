# A scatter ticket's status printed as a number

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** Mooncake's own tests look for the member's name in `str(ticket.status)`, and failed.

**Cause.** An `IntEnum` prints as its number since Python 3.11. One of those tests also wants an allocation refused that ends beyond 64 bits.

**Fix.** The enumerations print their names, and such an allocation is refused.

**Test.** `test_a_tickets_status_prints_by_name_and_no_allocation_wraps_around` in bindings/python/tests/mooncake_calls_test.py.
