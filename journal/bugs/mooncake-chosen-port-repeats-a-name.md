# A Mooncake engine that chose its port got a dead one's name, and was locked out

**Status:** fixed in part: only for engines that share /dev/shm.

**Found by** an independent model that tested public reports.

**How it showed.** Workers came and went on one host, with their caches at one address. After about 100 starts the kernel repeated a port, and every write to that healthy worker gave -1.

**Cause.** The port is the name, and a sender refuses the addresses of a dead process of the same name. Two random choices among 14,000 soon meet.

**Fix.** A user's engines note in `/dev/shm/stile-engine-ports-UID` when each port was last chosen. An engine takes one that never was, or the oldest of 64 that the kernel offers. Senders forget a name after an hour, so it takes some ten thousand starts an hour to repeat one that matters. Without that file, as in a new container on the host's network, the kernel chooses as before.

A tag on every port would need no file, but gives numbers above 65,535, which callers may check. vLLM's connector does not, so Stile's plugin tags its port.

**Test.** `test_a_chosen_port_is_not_that_of_a_recent_engine` in bindings/python/tests/mooncake_ports_test.py.
