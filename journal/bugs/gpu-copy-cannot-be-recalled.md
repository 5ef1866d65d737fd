# A GPU that has hung can finish a copy after `device_failed`

**Status:** a reset no longer says `ok` meanwhile. The copy itself cannot be stopped. It has run only on the stand-in driver.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A get fails with `device_failed`, and a reset used to succeed. The device wakes, and the bytes land.

**Cause.** CUDA has no call that takes back a copy.

**Fix.** None is possible short of destroying the application's context. Until the device has caught up, `revoke()` fails, Python keeps the tensor, and the endpoint's resets give `device_failed`, [whether or not](x05-hung-copy-lands-after-a-reset.md) its caller was told before.
That error sticks, since any later success would vouch for the reset, so other memory needs another endpoint. With soft refusals no completion speaks for another, and the reset fails alone: that keeps transfers to other memory going.

**Attempts to refute it.** An independent model considered three, and ran none. To withhold the error until the device wakes is to hang. A kernel that checks a flag before it copies can hang just after the check.
To copy in a helper process, and kill that, needs memory that can be exported, which not all can. It also rests on the driver ending the work of a device that does not respond.

**Test.** `HungCopy` in tests/devices.
