# A second `stile drain` ignored the questions that had come since the first timed out

**Status:** fixed.

**Found by** an independent model that tried to break [the fix for a sender that asks after its hang-up](drain-outlasts-a-cut-off-senders-sessions.md).

**How it showed.** A sender hung up and asked on between two commands, and was then cut off. The second succeeded after 49 s, with six blocks pending.

**Cause.** The drain dated a hang-up by when it next looked. After a pause that was later than every question.

**Fix.** It takes the time from the sender's sessions.

**Test.** tests/scenes/second-drain-heeds-earlier-questions.
