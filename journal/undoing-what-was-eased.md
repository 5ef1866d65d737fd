# Undoing what was eased

**Problem.** An audit found tests that had been deleted or cut down, and that movers, which are on by default, were off in nearly every suite. Each had to come back without making the gate fail by chance. All runs were on four shared cores.

| Test | Now | How we know that it holds |
|---|---|---|
| Connected endpoints in a jam | Required, with no failed work, where it had allowed a twentieth | No failure in 40 runs, nor in five under each sanitizer. Its goodput was over 2.3 times the capacity, against a bound of 1 |
| 16,384 peers at once | All of them under ASan too, in the timed stage with four cores. TSan keeps 512 at a time | 30 runs of 30 in release, and under ASan. Under TSan the whole load [failed a live peer](bugs/senders-dial-a-starved-receiver-to-death.md) in 2 of 30, so that is not restored yet |
| Priority | Two controls, where credits do not apply | Of 24 trials, 0 to 6 passed in 16 runs, where the bound is a half. With credits broken by hand, each of the four tests of priority timed out |
| Calls, deadlines, takeovers, forks, exits, short memory, drains, NIXL and Mooncake | They run with movers too, in the release build | All passed but `NixlExitTimed`, which needs its payload to crawl through a relay, and stays on the lanes. Drains ran eight times, and most others once or twice |
| The history with movers | Under ASan too | Every promise was kept, with time judged, in four runs of four |

**Left out.** Python's timed files passed with movers in one whole gate, but join it only once they have had 30 runs. The libfabric suite passed once with movers, but took as long as all the others together. A connection with an injected fault still lends nothing, so fault tests with movers mostly move bytes. No order of priority is judged under a sanitizer.
