# A fetch keeps asking a seed whose GPU has failed, and fails beside a seed that has every byte

**Status:** fixed.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** A trainer's GPU, the stand-in, failed once a receiver had every byte. About half of the later fetches that named both failed with `device_failed`, and had never asked the receiver.

**Cause.** The trainer still answered, which ended the search. Nothing remembered the failed read, and the next search began at the same seed.

**Fix.** Each round of a search asks last those whose reads have failed, and the latest of them last of all. The error names the node that was read.

Having that seed close its offer was rejected: a GPU that only pauses looks the same, and its offer should outlast the pause.

**Cost.** After a read that failed by chance, a fetch may ask a few others first, at 100 ms each.

**Test.** `AFleet.PassesASeedThatAnswersAndCannotBeRead` in tests/weights/fleet_test.cpp.
