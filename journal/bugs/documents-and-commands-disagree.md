# Commands did not do what the documents said, and documents disagreed with each other

**Status:** fixed.

**Found by** independent testing of the documents, from a fresh clone.

**How it showed, its cause, and the fix.**

| It showed as | Cause | Now |
|---|---|---|
| `stile-bench pair --via ucx`, `libfabric` or `provider` failed after `./dev build` | That left out the two modules | It builds them, and installs UCX's headers |
| `stile agent` exited with 1, not 2, for `--etcd` or `--node-name` alone, or too few lanes in `--advertise`. So did `stile show --etcd-prefix` without `--etcd` | Each flag was checked only by itself | They are checked together, unless a file might supply the rest |
| The agent made its region before it noticed that `etcd` or `node_name` was missing | The check came with the registration | It comes first |
| `stile ping +HOST:PORT` said that the name was not known | The `+` went to the resolver | It is taken off |
| `stile fault clear --direction sent` cleared every fault, as did `--after-bytes` | The check named three of the five flags | Any flag that would narrow it is bad usage |
| operations.md had every region in `/dev/shm`, and every keep-alive after five minutes. The default of `io_threads` was incomplete, and its maximum nowhere. Four headers said that a slow page holds up the whole node | The code had moved on | They say what it does |

The same report had [links that led nowhere](packaged-documents-link-to-nothing.md), [two releases with one version](two-releases-share-a-version.md), and [a flood that keeps members out](flood-from-many-addresses-keeps-members-out.md). Those are bugs of their own.

**Cost.** A script that expects 1 from those mistakes gets 2.

**Test.** These fail without the fix: `Agent.TakesAMissingFlagForBadUsageUnlessAFileMightHaveSuppliedIt`, `Ping.TakesAFallbackAsTheAgentPrintsIt` and `Operator.IsToldWhatIsWrongWithAFault` in tests/tools,
and tests/install/dev_build.sh. Three older assertions expected the 1, and now expect 2.
