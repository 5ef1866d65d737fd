# Where the gate's time goes

**The problem.** From a fresh clone, `.ci/run` took 29 minutes on 32 cores. We want 15.

| Part | Wall, s | Cores claimed, times seconds |
|---|---|---|
| Three builds | About 540 | All |
| Histories | 200 | 6,300 |
| Timed tests | 165 | 4,700 |
| Untimed tests | 510 to 595 | 15,000 |
| clang-tidy, after those had ended | 105 to 215 | About 13,000 in all: 520 runs, by a sample of three files |
| Known bugs | 70 | 1,600 |

The tests' claims alone fill 32 cores for 860 s. Many of those cores idle, but crowding is what has made tests fail by chance. So 15 minutes leave no time to compile or lint, and a machine that has never built Stile cannot make it.

## What was done

- **Checkouts share ccache.** Paths are hashed relative to the checkout. The path of the `stile` command, and of the stand-in driver, had also been in widely used headers of the tests.
  A clone in another folder now compiled 9 of the 361 files of three suites.
- **clang-tidy's passes are remembered,** by a hash of the source, every header that it includes, its flags, the checks and the program. One file took 47 s, and then 0.7. A failure is never remembered.
- **The test of `pip install`** compiled the library anew on every core, in the midst of the untimed tests. It now uses the cache, and yields to them.
- **A fixed order.** A fresh clone has no record of times, so CTest went suite by suite: a test of 296 s could start late, and the heavy tests of one suite all ran at once.
  And CTest gives each free core to a test that needs only one, so those that need four ran last, whatever their place. Now the widest go first, then the long ones, then all others mixed.
- **The longest Python file** took 243 s, and set the pace of `./dev check`. It runs as four shards.

The [tests of slow lanes](a-slow-thread-is-not-a-slow-lane.md) now claim the four cores that they use, which gives back about 35 s.

## What was not

| Idea | Measured | Why not |
|---|---|---|
| `-O1` for tests | Two files in three builds: 87 s became 81 | Little, and the tests would run slower |
| Precompiled headers | Parsing is 39% of those 87 s | It is the most that they could save. We expect their absolute paths to stop checkouts from sharing |
| Another linker | Linking takes 85 s of CPU a build | Eight seconds of the gate |
| Cheaper checks | None takes over an eighth of the checks' time, and those together about half of clang-tidy's | No single one matters |
| TSan's `clear_shadow_mmap_threshold`, raised | A test of 9.5 s took 40 | Worse |
| Huge pages for its shadow | 10.8 s | No gain |
| Fewer, larger test processes | CTest and a namespace cost 18 ms of CPU a test | Five seconds of the gate |
| Simulated tests on the timed stage's idle cores | They are 2,600 core-seconds | Up to 80 s, but nothing else should run beside a deadline |

## Filling the idle cores

With warm caches the gate then took 1,069 s, and used 55% of its cores.

| Change | Before, s | After |
|---|---|---|
| Simulated tests take the cycles that the untimed ones leave, and lint follows them | The untimed tests: 459 | 325 |
| The guest and PyTorch run beside the known bugs | 54 and 51 | 53 |
| Slow test files no longer hold a checkout's path, and the three builds list their tests together | Up to 31 for a file, and 23 | Not timed apart |

No test or limit changed. Lint of a changed header still comes on top: after a change to most of the protocol it ended 217 s after the tests, and the gate took 1,119 s.
