# If etcd ran empty before it was restored, a living node's name led to its dead predecessor for a whole lease

**Status:** fixed.

**Found by** independent testing of names in etcd.

**How it showed.** Etcd lost its data and was started empty, and the agent registered again. Then it was restored from a backup
that had the agent's predecessor. The agent left the name to that one for its lease of 20 s.

**Cause.** An entry with a higher revision than our own was [taken for a living successor's](restored-snapshot-hides-live-node.md).
But the empty etcd had given ours revision 2.

**Fix.** Such an entry is judged by both witnesses: its lease has missed two renewals, and its node is silent. Once its lease has been
seen to be renewed it is a successor's, and is left alone through any pause. Having its ports is not enough, since two machines whose
addresses are spelt alike would take turns. The name now comes back after 7 s of the 20.

**Cost.** A node that has lost its name takes it back from a successor that falls silent for three seconds just as it first sees that one, as any claimant would.

**Test.** `RestoredBackup.ANodeTakesItsNameBackAlsoIfEtcdRanEmptyInBetween` in tests/registry, which fails without the fix.
`Names.ANodeThatHasSeenItsSuccessorLiveLeavesItTheNameThroughAPause` guards its limit.
