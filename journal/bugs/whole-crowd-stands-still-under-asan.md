# Under ASan, a saturated node with its whole crowd takes over a second to move work to the fallback

**Status:** open.

**Found by** the gate, when [the saturated history](../a-saturated-node.md#the-whole-crowd-under-asan) was given its whole crowd under ASan.

**How it showed.** In a silence of the fabric, two steps stood still for 1,075 and 1,150 ms, where 1,000 are allowed. The time was judged, and no other rule broke.
The release build passes with the same crowd, but has taken 872 ms.

**Cause.** Not traced. Handshakes and hedges cost the saturated thread the same whatever the batch, so they may be what a slower machine runs out of time for.

**What was tried.** Nothing in the system. The gate still runs a quarter of the crowd under ASan, which hides this.
The release build shows it too, with more endpoints. The longest wait in a silence was 0.4 s with 300 light endpoints, 0.6 s with 1,000 and 1.3 s with 1,500: two to four times the longest with no fault.
That fits a failover that needs several more turns of the thread than a step does.

There was no time for a further attempt, nor to measure it again after [the last change to the sharing of lanes](new-trains-use-slow-lanes-badly.md).

**Test.** tests/known/whole-crowd-stands-still-under-asan has the 1,500 endpoints, and is expected to fail. For the first case, after `./dev sanitize`, as root on eight idle cores:

    /usr/bin/python3 tests/history/run.py build-asan/stile-history-client build-asan/whole-crowd --saturated --slowdown 4 --whole-crowd
