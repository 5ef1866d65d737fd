# A late train could get under a quarter of its share of its node's link

**Status:** fixed.

**Found by** the gate, and traced by an independent audit of the tests.

**How it showed.** `Congestion.ByTrainsThatNeverEndStarvesNobody` failed about one run in 55: 16 blocks took the time of 375, where an even share gives 80 and the limit is 320.

**Cause.** Linux lets a socket have two bursts in its own machine's queue, and sizes them by the shortest round trip that it has seen. `ss` showed the oldest train
with a shortest of 9 µs and 91 packets in flight on a connection, and the later ones, which had only ever met a full queue, with 10 ms and 4 packets.

**Fix.** While a node has several trains, those on slow lanes write in records (`MSG_EOR`) of about what the link drains in 125 µs, and at least six packets.
So no connection has long bursts. The protocol is unchanged. On a busy machine, the figure that must stay under 320 was then 43 to 184.

Letting each train use all three of its connections was tried first. It cured the case with 5 ms of buffer, but made that with 50 ms fail every time (422 to 519), since the oldest train gained most.

**Cost.** A system call for every 8 KiB, where several trains share a link of under about 4 Gbit/s.

**Test.** That test, unchanged, which fails only now and then without the fix; and `Sealer.FramesArriveWholeInShortBursts` in tests/lanes/sealer_test.cpp, which fails every time if records are not ended.
