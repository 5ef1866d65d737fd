# Seven slips in the fixes to the agent and its commands

**Status:** fixed.

**Found by** independent testing of those fixes.

| How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| An idle agent exited when memory was short | Its look at the address, four times a second, allocates | It skips that look | None. It was checked by hand, with a preloaded `operator new` that fails for a time |
| An agent that could not start died without saying why | A pending SIGHUP was unblocked with the signals to stop | SIGHUP is ignored first | `Agent.SaysWhyItCannotStartThoughASighupIsPending` |
| A malformed `--listen`, `--advertise`, `--host`, `--metrics` or peer exited with 1, not 2 | Its form was checked only when it was used | tools/address_forms.cpp checks it first, and looks no name up | `Agent.TakesAMalformedAddressForBadUsage`, `Ping.IsToldWhatIsWrongWithItsArguments` |
| In a flood of connections, a scrape that asked 5 ms after connecting was hung up on | Each newcomer took the oldest's place at once | The oldest has 50 ms first. Its time in the kernel's queue counts, or that queue would fill | `Metrics.GiveAClientTimeToAskHoweverManyComeAfterIt` |
| The metrics port did not answer a request with bare line feeds, or an empty line before it | It looked only for the first CRLF CRLF | It takes both | `Metrics.AreServedToARequestWithBareLineFeedsOrEmptyLinesBeforeIt` |
| An unlinked region could not be opened as `/proc/self/fd/N` | Links were followed by their text | The kernel follows those in procfs, where nothing can be planted | `SharedRegions.ThatHaveLostTheirNameAreOpenedByADescriptor` |
| `stile ping` said "timed out" of a working lane with a round trip of 400 ms | Its check of who answers waited for the lane to be `up`, but beside a fast lane it is `silent` | The peer's welcome on that lane is enough | `PingTimed.PassesLanesThatAreMuchSlowerThanTheFirst` |

**Cost.** While 24 clients are connected to the metrics port, the next waits up to 50 ms.
