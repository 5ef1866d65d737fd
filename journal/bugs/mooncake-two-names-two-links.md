# A Mooncake peer with two names had two links, and a failed write's late bytes could cross from one to the other

**Status:** fixed.

**Found by** a reading of the code during independent testing of the Mooncake engine.

**How it showed.** No late byte was seen. A second name did get endpoints of its own, which no reset on the first one's held
back.

**Cause.** Links were kept by name.

**Fix.** They are kept by the key of the process's table.

**Test.** `test_two_names_for_one_process_share_what_keeps_late_bytes_away` in bindings/python/tests/mooncake_test.py, which
fails without the fix. It shows that the link is shared, not a late byte.
