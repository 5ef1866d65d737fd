# A malformed `--etcd`, name or lease exited with 1, not 2

**Status:** fixed.

**Found by** independent testing of the commands.

**How it showed.** `stile agent --node-name "a b"` started its node, and then failed as if the work had.

**Cause.** Only the registry judges those forms, and it was opened after the check of usage.

**Fix.** That check opens one too, which is stopped and so asks etcd nothing.

**Test.** `Agent.TakesMalformedFlagsForEtcdForBadUsage` in tests/tools/agent_test.cpp, which fails without the fix.
