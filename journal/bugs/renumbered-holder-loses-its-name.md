# A living node lost its name if a card was renumbered and it could not tell etcd

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** A named agent's management card moved to another subnet, which cut it off from etcd. Its other lanes were well.
`Registry::connect` failed with "a port of X now belongs to X", and a second agent got the name in 4 s.

**Cause.** A node counted as the holder only if it still had every lane of the entry. One that did not was taken for a newcomer
on a dead node's ports, and so for silence.

**Fix.** A node's handshake already says whether the address that is sought was its own earlier in its run. That counts too.

**Test.** `Addresses.ANodeThatWasRenumberedAndCannotTellEtcdStillAnswersToItsName` in tests/ports, which fails without the fix.
