# A receiver past `max_connections` hung up on senders that waited for credit, and they never got any

**Status:** fixed.

**Found by** an independent model that tested overload and scale.

**How it showed.** A receiver had `max_connections = 40` and a link of 200 Mbit/s, with four urgent and sixteen bulk senders. Six to ten of the bulk senders delivered nothing for 31 s, with no error, and each dialled 36 times a second.

**Cause.** A sender that waits for credit speaks every 100 ms, and the cap takes 50 ms without traffic for idle. So it closed the connections, which cost the sender its place in the scheduler, before it could become the oldest.

**Fix.** A session that is known to the scheduler counts as in use for 150 ms longer.

**Cost.** On a contested link, a sender that has finished is closed that much later.

**What is left.** By reading: a sender still loses its place with the connection that carries its credits. So where connections in use have to take turns, it waits from the back in each turn.

**Test.** `ASenderOnAContestedLink.*` in tests/protocol/credit_waiter_test.cpp.
