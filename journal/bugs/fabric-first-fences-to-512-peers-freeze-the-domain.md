# The first fences to 512 libfabric peers froze the domain for 18 s

**Status:** fixed.

**Found by** independent testing of [the fence's invariant](fabric-add-passes-block-by-later-lane-after-restart.md), as a regression from it.

**How it showed.** 512 peers were inserted as text, and each was sent a block and a fenced add, while the first was paused for 0.3 s.
That took 18 s of processor time, under the domain's lock. Before the invariant it took 0.3 s.

**Cause.** Every fence waited for the text that had yet to answer. At each node's answer, each of them compared its own address
with all the others again: 512 cubed, nearly.

**Fix.** A route's list of those that may be its node is brought up to date, not made again: only pairs of which one has changed are compared.
A fence that is known to wait looks further only for failures. The verdicts are the same. The case now takes 0.6 s.

**Test.** `Model.FencesThatAwaitHundredsOfFirstAnswersCostLittleMoreThanThoseThatNeedNot` in tests/fabric_model, which compares the processor
time with that for names. The ratio is about 3, and was about 170 without the fix.
