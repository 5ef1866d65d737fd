# Slewed clocks

**The problem.** Leases allowed two clocks to differ by 3%, and Mooncake by 0.1%. Linux lets a daemon slew `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` by 10.05%, either way and for ever, and chrony uses 8.3% by default.
So [a failed write landed](bugs/slewed-clock-lets-failed-write-land.md), and [one succeeded into a later buffer](bugs/mooncake-slewed-clock-writes-into-later-buffer.md). With both ends slewed, one clock runs at 0.817 of the other's rate.

## Leases

| Option | Outcome |
|---|---|
| Keep a lease of 2 s, and wait for 2.45 | Not built. Every reset after a death, and every failed NIXL or Mooncake write, would take 0.4 s longer |
| Leases in the raw clock | Not built. It does not count a suspend, and released targets would still need the allowance |
| Keep the wait of 2.06 s, and grant the least that the target's clock can show by then: 1.67 s | Chosen. Only the origin changes, so it holds against released targets |

An old reading gives less: 0.16 s less for each second of its age, and nothing at ten seconds.

| For an endpoint that has been idle | Outcome |
|---|---|
| Grant at least a second anyway, and wait longer | Built first. After 29 s of idleness a reset would wait 7.9 s. The simulator's bound on that wait failed in 26 of 50,000 seeds |
| Ask for a new reading after 7 s of idleness, as was done after 30 s | Chosen. No seed fails, and no limit changed. It costs a round trip for endpoints that were idle for 7 to 30 s |

**Cost.** A handoff of 2 MiB with a key, on loopback and three shared cores, the released build and this in turn:

| Median time, three runs | Released | Now |
|---|---|---|
| In a closed loop (`stile-bench pair`) | 807, 952, 797 µs | 872, 817, 872 µs |
| From Python, on each of 60 endpoints that had been idle for 8 s | 2.28, 2.17, 2.19 ms | 2.61, 2.39, 2.58 ms |

To win that round trip back, either the wait must grow with idleness, as in the first option, or both ends must count leases by a raw clock.

The simulator slews only the target's lease clock, by both ends' worth, in three targets of eight. It draws no new random number for that, so seeds kept their scenes.
The dating of reports (`SilenceClock`) still allows for 3%. Under a slew it can misjudge when a peer fell silent, which costs time or an error, and no wrong answer.

## Mooncake's registrations

The question is whether a buffer was registered before the call, given a round trip that may come seconds after it. An allowance of 22% leaves that in doubt for a fifth of the delay.

| Option | Outcome |
|---|---|
| Raise the allowance, and give doubt its benefit as before | Not built. With sound clocks it would accept buffers up to half a second late that are refused today |
| Raise it, and refuse when in doubt | Built for peers with no raw clock. A first contact on a busy machine failed, since its lookups took ten times as long as the buffer had been registered |
| `CLOCK_MONOTONIC_RAW` at both ends | Chosen. The sender adds its time suspended. The peer does not, which only makes a registration look later |

A peer of an earlier release has no raw clock. It is judged as before, and also refused if the whole slew could put the registration more than 0.1 s after the call.
That first took the slew from the quickest reading, however old. So on a busy link 17 of 23 writes to fresh buffers of 0.3 were refused, as an independent model that tested mixed clusters found. A recent reading was then kept beside it. Such peers [are now refused](refusing-0.3.md).

No test steers a real clock. Stand-ins change what a process reads.
