# `stile ping` said "no answer" of a long lane that had just answered every ping

**Status:** fixed.

**Found by** independent testing of the fixes to identity, and of [those to the agent](slips-in-the-agents-fixes.md).

**How it showed.** One lane had a round trip of 250 ms or more, and another a short one. The long one was
reported as failed.

**Cause.** The [check of who answers](ping-ok-for-a-neighbours-port.md) waited for the lane to be `up`. Beside
a fast lane, which does the work meanwhile, a long one goes from `connecting` to `silent`, and stays so.

**Fix.** The peer's welcome on that lane is enough.

**Test.** `PingTimed.PassesLanesThatAreMuchSlowerThanTheFirst`, which fails without the fix.
