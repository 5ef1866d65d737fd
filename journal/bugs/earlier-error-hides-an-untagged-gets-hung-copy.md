# An earlier error hid an untagged get's hung copy

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** An untagged get met a GPU that hung. The tagged get behind it had a revoked handle, and gave `bad_key`. Nothing said `device_failed`, so the program used the first buffer again, and the copy overwrote it.

**Cause.** Only the get itself got `device_failed`, and it had no completion. Reading found two more ways: `close()` gave nothing for such a get, and a get that an earlier failure had cancelled in mid-copy kept `cancelled`.

**Fix.** The queue remembers an untagged failure until a completion has spoken for it. If it was `device_failed`, that completion says so, be it of a request, a flush or a failed reset. After `close()`, `error()` does.
Otherwise `error()` keeps the first error, since nothing else would tell of the bad key.

**Cost.** The completion behind untagged work that met a failed device gives `device_failed`, where it gave `cancelled`.

**Two sightings under load.** That model's checked load had twice seen a buffer written after its completion with no `device_failed`, and once a get that was `ok` with wrong bytes. Replays of their seeds showed neither.
So the load was changed to pause the origin's GPU for over two seconds at a time, again and again. In runs of 45 s, the late write then showed in 5 of 15 on 0.4.0, and in none of 15 with this fix.
The wrong bytes did not come back, not even in 15 runs on 0.4.0 that used a buffer again after `device_failed`, as the load had done then. So that one event stays untraced.
A get into a GPU cannot succeed while a hung copy may land, which `HungCopy.DoesNotLandOnALaterGetIntoTheSameBuffer` shows. But the load also checks the gaps of a strided get, and reaches the same bytes by a host address, and a hung copy into a reused buffer can spoil either.

**Test.** `HungCopy.OfAnUntaggedGet…` and `HungCopy.IsToldThoughAnEarlierOneHasCancelledItsGet` in tests/devices.
