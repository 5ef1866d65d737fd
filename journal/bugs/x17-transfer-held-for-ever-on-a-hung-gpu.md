# A transfer that waited for an event on a hung GPU was `held` for ever

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** It was still `held` after 10 s on a device that was stalled, that blocked the driver's calls, or
that had already given `device_failed`.

**Cause.** A copy that waits for an event never ages, and the watcher of events knew nothing of other copiers'
failures.

**Fix.** While transfers wait, the watcher is given a copy of nothing once a second, which records an event on its own
stream and ages as any copy does. A device that is in doubt is refused at once. It has run only on the stand-in
driver. A real one may complete such an event without the device, and then only a stuck driver is found this way.

**Test.** `AwaitedEvent.AStalledDeviceFailsItsTransferAndThenAnyOther` and
`AwaitedEvent.ADeviceThatBlocksTheDriverFailsItsTransfer` in tests/devices.
