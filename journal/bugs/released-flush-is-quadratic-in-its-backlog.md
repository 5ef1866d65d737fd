# To await a release slows a backlogged outbox thirty times

**Status:** open.

**Found by** an independent model that tested the core under load.

**How it shows.** With 300,000 small blocks queued, `flush_async(until="released")` leaves most of them pending after 25 s. With `until="arrived"`, or the blocking `flush`, all are done in about 4 s.

**Cause.** Each try that times out lists and sorts every pending block, under the outbox's lock, and `flush_async` tries at every ring of the bell.

**Fix.** None was tried. The binding needs a way to poll without the list, which `Outbox::flush` does not have. Meanwhile, await the arrival first.

**Test.** [tests/known/released-flush-is-quadratic-in-its-backlog](../../tests/known/released-flush-is-quadratic-in-its-backlog), which is expected to fail.
