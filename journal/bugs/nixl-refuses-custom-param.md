# `stile.nixl` raised for NIXL's keyword `custom_param`

**Status:** fixed.

**Found by** an independent model that tested what the code assumes of NIXL and Mooncake.

**How it showed.** `make_prepped_xfer` and `initialize_xfer` raised `TypeError`, even for NIXL's default.

**Cause.** They lacked the keyword.

**Fix.** They take it, and warn once if it is not empty.

**Test.** `test_custom_param_is_taken_and_logged_once_unless_it_is_empty` in bindings/python/tests/nixl_names_test.py.
