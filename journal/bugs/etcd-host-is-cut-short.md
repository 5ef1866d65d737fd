# A member of etcd given as `a?b:1` was dialled as host `a`, on port 80

**Status:** fixed.

**Found by** independent testing of the commands against their documents.

**How it showed.** `--etcd 'a?b:1'` and `--etcd ::1:2379` exited with 1, after a try at dialling, where a malformed flag gives 2.

**Cause.** The text becomes part of a URL. It was checked for some of the characters that end a host there, but not for `?`, `#`, or a colon outside brackets.

**Fix.** Those are `invalid_argument` too, in the library and so in every binding.

**Test.** `Agent.TakesAHostOfEtcdThatAURLWouldCutShortForBadUsage` in tests/tools fails without the fix.
