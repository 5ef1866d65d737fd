# Strangers with no key made a node close its members' connections

**Status:** fixed.

**Found by** independent testing of the node's security bounds.

**How it showed.** 512 silent connections made an agent with 1,024 descriptors close up to 198 of 600 established ones.
With more queued behind them, those endpoints failed.

**Cause.** Strangers were allowed half the descriptors and members three quarters, and a failed `accept` closed idle
members.

**Fix.** Strangers have only what members leave of seven eighths. If sockets fail all the same, because the application
has more than its eighth, the strangers' places are halved, and members are closed only once there are eight strangers
or fewer.

**Test.** `ClosesNoMembersConnectionForStrangers` in tests/tools/descriptor_budget_test.cpp, which fails without the
fix.
