# After 16,384 outboxes, each new one made the inbox scan every sender

**Status:** fixed.

**Found by** an independent model that tested old inboxes.

**How it showed.** A new outbox cost the agent 0.3 ms of CPU time, and then 1.1 ms, or 10 ms with 16,200 sender processes, under the lock that every block needs.

**Cause.** To forget a stream, the table walked all processes twice.

**Fix.** They are kept in order of staleness and of size. The same scene gives 0.38 ms, and then 0.40.

**Test.** `SlotsTimed` in tests/inbox.
