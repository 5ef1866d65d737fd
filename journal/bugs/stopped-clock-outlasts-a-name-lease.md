# A sender whose clock stood still went on trusting etcd's old word on a name

**Status:** fixed, unless the pause falls within a transfer's own call.

**Found by** an independent model that [tried to refute the limits](../what-cannot-be-fixed.md#a-senders-clock-stands-still).

**How it showed.** By reading, and then with forged readings of the holder's clock. If etcd was restored during the pause, a Mooncake write could reach a replaced engine.

**Cause.** The lease on a name was timed by the sender's clock alone.

**Fix.** Each transfer reads the holder's clock already. Whatever that has gained on the sender's now counts against the lease, so after a long pause the sender asks etcd again.

**What failed.** The first draft noticed every gain, so under steady drift no request to etcd would have been later than the last one. Gains now add up to a tenth of a renewal first.

**Cost.** One more turn of a lock for each transfer, which was not timed, and one request after a pause.

**Test.** `Leases.EndWhileTheSendersClockStandsStillUntilEtcdIsAskedAgain` in tests/registry. No virtual machine was paused.
