# `initialize` took two seconds for each silent member of etcd

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** It gave -1 after 6 s, where 2 are promised.

**Cause.** Each member had a whole timeout in turn.

**Fix.** In the first look of a leased claim they share one.

**Test.** `SilenceTimed.ALeasedClaimFailsWithinOneTimeoutHoweverManyMembersThereAre` in tests/registry.
