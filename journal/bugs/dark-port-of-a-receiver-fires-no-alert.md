# A receiver's port that keeps its carrier and passes nothing fires no alert

**Status:** open.

**Found by** independent testing of the operator's tools.

**How it showed.** A switch dropped all of one lane of one agent of three, from before two senders connected. The shipped rules fired on none of the five nodes.

**Cause.** A target calls a lane down only once a connection on it has closed. One by which nothing ever came is idle. And each sender has one bad peer among several, which `StilePortDown` passes over on purpose.

**Fix.** None has been built. A rule on a lane that receives nothing beside busy ones would also fire where senders have fewer lanes, are given a choice of them, or are short of descriptors.

**Test.** tests/known/dark-port-of-a-receiver-fires-no-alert, which is expected to fail.
