# A peer of 0.4 that was 200 ms away failed, though one of its lanes worked

**Status:** fixed. It came with [the new search](../the-new-search.md), and was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** Two lanes and the fallback were cut. Work failed after two seconds in seven runs of seven.

**Cause.** Distance was taken for a queue, which put the slow timetable off. The working lane was first dialled 100 ms before the deadline, and could not connect in time.

**Fix.** The timetable goes on once every lane has been asked in vain. The last call of a lane that has never been measured leaves as early as the peer's other lanes suggest.

**Test.** `LongLane.ThatIsTheOnlyOneLeftIsFoundWithoutDatagrams` in tests/protocol/recovery_test.cpp, and `sim.ThePromisesHoldThoughNoDatagramPasses.eclipse`.
