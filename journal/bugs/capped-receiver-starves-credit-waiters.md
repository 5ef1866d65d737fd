# A receiver that is past `max_connections` hangs up on senders that wait for credit, and they never get any

**Status:** open.

**Found by** an independent model that tested overload.

**How it shows.** A receiver has `max_connections = 40` and a link of 200 Mbit/s. Four urgent and sixteen bulk senders keep blocks out to it, with no fault. Six to ten of the bulk senders deliver nothing until the load ends, 31 s later. They get no error, and each dials 36 times a second.
On ea3e00eb that was so in 3 of 3 runs. With the default cap all sixteen got equal shares, in 2 of 2. One run with the default cap, 128 descriptors and 40 senders starved nobody.

On dc566761 nine got nothing.

**Cause.** A sender that waits for credit probes every 100 ms, but the cap takes 50 ms without traffic for idle (src/node/connection_cap.cpp). So it closes the sender's connections, which ends its membership of the scheduler.
The sender dials again, joins as the one that was served last (src/protocol/credits/scheduler.cpp), and is closed again before it can become the oldest. Each answer counts as progress, so no deadline ends this.

**What would cure it.** `Target::usage` should count a session with unmet demand as in use. A member should also keep its place while its session lives, so that a lost lane does not cost it that.

**Test.** tests/known/capped-receiver-starves-credit-waiters, which is expected to fail. It did not show in a run that shared its six cores with eight other scenes.
