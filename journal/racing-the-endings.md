# Racing the endings

**Problem.** The simulator has no threads. What happens when `reset()`, `revoke()`, `close()` or a node's destructor meets a copy that is under way
was tested one case at a time, and mostly with the target in another process, where a sanitizer sees half of it.

**The test** is [tests/chaos](../tests/chaos). It began as a rough program that overwrote one slot, ran for a given time, accepted any error, and could not look at the
target's memory under TSan. Now:

- No two blocks of a train overlap, so every byte has one right value. A block is wiped once it is announced, and a region once a reset or revoke
  has ended it, so a late write shows in any build.
- An error must be explained by something that the test did. Broken lanes explain none, so a starved endpoint is a failure.
- It counts trains, not seconds, and fails if some ending never met work under way.
- After a reset it reads a counter that a later add has raised. That is an order which TSan can see, so no report is suppressed.

**Can it fail?** Fourteen bugs were put into the real library, one at a time: eleven of [the simulator's](../sim/planted/bugs.toml), and a `revoke()` that does not wait,
a `close()` that does not wait, and a node that ends without closing its endpoints. The release build caught twelve. `atomic-not-deduplicated` got through because every
add in the test fetched; half now do not, and it is caught. `frame-outlives-buffer` reads freed memory into a frame that the target discards, and takes the ASan build.

**It found no bug** in the library as it was: thirteen seeds in release (three of them on two cores), five under ASan and two under TSan, at a load average of up to 90 on 32 cores.
