# More wrong command lines exited with 1 or were let through, and the guide for operators said too much

**Status:** fixed.

**Found by** independent testing of the commands against their documents. The lines marked * were then found by reading.

**How it showed, its cause, and the fix.**

| It showed as | Cause | Now |
|---|---|---|
| Exit status 1 for `--io-threads 257`, for `--listen` with only fallbacks, or `ping` with a list of them, for 17 lanes\*, and for a peer that is a wildcard\* | Only the library judged those, after the check of usage | 2 |
| The same for [a certificate for etcd without its key](half-a-certificate-is-not-bad-usage.md) or the reverse, and for one with `http://`\* | [The check of etcd's forms](malformed-etcd-flags-exit-1.md) left out the files, so as not to read them | 2, or 1 if a file might have supplied the other half |
| `stile agent --etcd-prefix /a/` started, and registered nothing | Only `show` asked for `--etcd` | Both use one check |
| `stile ping localhost:1,localhost:2` said "bad address" | A name was resolved only if it was the one lane given | Each is resolved |
| A target was said to call a lane `down` 250 ms after its origin had left it. Behind a firewall it took six minutes | It learns only from [a hang-up](lost-hang-up-keeps-memory-for-minutes.md) | operations.md says so. The origin's log is right, and [an alert fires](firewalled-port-fires-no-alert.md) |
| Pinging another program's port was said to give "not a Stile node". Etcd's gives a reset, and the metrics port a timeout | That message needs an answer | The table has all three |
| `StileLaneFlapping` fired on every lane for one dead peer, which its advice did not mention | Each reset or lookup takes the lanes down anew | The advice has it. The rule is unchanged, since no metric names a peer |

The rest of that report was about names in etcd, which have entries of their own.

**Cost.** A script that expects 1 from those mistakes gets 2. An agent with a flag for etcd and no etcd no longer starts. Such keys in its file are still passed over.

**Test.** In tests/tools, these fail without the fix: `Agent.TakesTooManyThreadsOrLanesForBadUsage`, `Agent.TakesFlagsForEtcdThatDoNotGoTogetherForBadUsage`,
`Ping.TakesTheNameOfAHostInAWholeAddress` and `Ping.TakesAnAddressThatNoNodeCanHaveForBadUsage`. One assertion of `Agent.SaysWhatIsWrongWithItsFlags` expected the 1, and now expects 2.
