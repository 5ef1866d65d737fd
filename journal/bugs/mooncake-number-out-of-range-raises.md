# Mooncake's calls raised for an unknown opcode, or a negative address or length

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** `transfer_sync` raised `ValueError` for opcode 2, and `TypeError` for a length of -1. Only arguments of the wrong type should raise.

**Cause.** The opcode went unchecked into its enumeration, and the numbers into unsigned arguments of the core.

**Fix.** Transfers, registrations and `write_bytes_to_buffer` give their codes for failure. `read_bytes_from_buffer` raises `ValueError`, as for any memory that is not registered.

**Test.** `test_a_number_out_of_range_gives_a_code_and_only_a_wrong_type_raises` in bindings/python/tests/mooncake_test.py, which fails without the fix.
