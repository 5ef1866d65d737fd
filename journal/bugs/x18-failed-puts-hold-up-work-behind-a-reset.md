# Large puts that had failed behind a held reset kept later work from being sent

**Status:** fixed.

**Found by** the simulator, whose checker then excused it. An independent model that audited the tests found the excuse.

**How it showed.** After two failures within two seconds, new work waited until the first reset completed, which can take 33 s. The manual says that it is sent meanwhile.

**Cause.** Requests are cut into pieces in order. One that has failed is never cut, and could not be retired ahead of the reset, so nothing behind it was cut.

**Fix.** What waits only for that reset is set aside (`EndpointQueue::clear_the_way`), and completes in the same order as before.

**Test.** `FailureBehindIt.*` in tests/protocol/expiry_test.cpp. The simulator's excuse is gone, and about one takeover in a hundred has the case.
