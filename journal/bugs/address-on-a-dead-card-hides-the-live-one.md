# An address that was put on a spare card was not served while the dead card still listed it

**Status:** fixed.

**Found by** independent testing of ports that come and go.

**How it showed.** eth0 was set down and its address added to eth1. The lanes stayed down with "eth0 is set down", and reset every connection.

**Cause.** Linux leaves IPv4 addresses on a card that is down, and a lane took the first card by name that had its address.

**Fix.** Of the cards that list one address, those that are down are passed over if one is up (`places_for`).

**Test.** `Survey.AnAddressThatTwoCardsListIsTakenFromTheOneThatWorks` in tests/ports/survey_test.cpp, which fails without the fix.
