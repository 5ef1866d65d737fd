# A driver that pauses

**Problem.** A copy that took two seconds failed its transfer, whatever that one's deadline. Sound drivers are reported to block other threads' copies for longer: when a kernel's first launch waits behind queued work, and when the launch queue is full. On the stand-in, a pause of 2.6 s failed `push(deadline=30)`, NIXL and Mooncake alike.

| Option | |
|---|---|
| A setting for the two seconds | The target does not know its peers' deadlines, and one number serves nobody. A revocation would wait as long |
| Send the deadline with each put | It changes the wire, and an endpoint's other work waits behind the copy for all that time |
| **Keep the two seconds, and send the work again** | No change to the wire, so it works with older peers. Other transfers go on meanwhile |

A device that has been given up refuses all work until it has caught up. So a transfer sends one batch every 50 ms, from its first failed batch on, until one succeeds or its deadline has passed. An outbox resumes its stream.

**A wrong first guess:** that a batch which succeeds proves the old copy to be over. It does for a GPU, but a card that cannot close gives `device_failed` too, and the same bytes may then go by another lane. So a transfer that has got through ends with a reset, which fails while anything may yet land.

**The cost.** A GPU that has failed for good is reported after the deadline, and no longer at once. The wire has one code for both, and a peer cannot tell them apart.

The wait for an event has no work to send again. Its watcher gives the driver the longest deadline of those that wait.

All of it has run only on the stand-in: `tests/devices/slow_driver_test.cpp`, and Python's `slow_driver_test.py`.
