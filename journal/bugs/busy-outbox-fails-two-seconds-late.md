# An outbox that was kept busy reported a silent peer two seconds late

**Status:** fixed.

**Found by** an independent model that tested deadlines.

**How it showed.** With its receiver paused, 6 to 44% of 200 busy outboxes failed after 4 s, where their deadline was 2.

**Cause.** A `send` met the endpoint's error before its completion had been handled, and began the outage with no silence counted.

**Fix.** A call that is refused leaves that to the completions, if any are to come.

**Test.** `AScriptedOutbox.CountsTheSilenceThoughASendMeetsTheFailureBeforeItsCompletion` in tests/inbox.
