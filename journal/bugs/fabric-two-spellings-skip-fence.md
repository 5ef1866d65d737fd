# `FI_FENCE` did not order what went through another spelling of the same peer

**Status:** fixed in part: two selections of a node's lanes, of which neither includes the other, are still two peers.

**Found by** independent testing of the libfabric provider.

**How it showed.** A block was written through a node's whole name, and the fenced add through an index with one of its
lanes. With a lane stalled, the counter announced a torn block.

**Cause.** Peers were matched by the text of their address, so each spelling had a `stile::Endpoint` of its own.

**Fix.** Two addresses share an endpoint if one has every lane of the other, in any order. For two selections of which
neither includes the other, nothing tells before a handshake that they are one node: ranks on one host differ only by
port too. Asking in `fi_av_insertsvc` would make it wait for peers that have not started.

**Cost.** The spelling that was used first chose the lanes for both, [until that was mended](fabric-narrow-spelling-takes-whole-name.md).

**Test.** `Fence.ItOrdersWhatWentThroughAnotherSpellingOfThePeersAddress` in tests/libfabric/fence_test.cpp, which fails
without the fix.
`Fence.KnownIssueItDoesNotOrderTwoSelectionsOfAPeersLanes` there shows what is left, as an expected failure.
