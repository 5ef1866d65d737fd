# RDMA READ on direct lanes

**The problem.** Over [SEND](rdma-lanes.md), both ends copy and sign every byte, which takes about nine cores at each for 21 GB/s. A rank has a card of
400 Gbit/s and two cores to spare. [The protocol](payload-by-reference.md) could already carry references. This is the mover that has a card read them.

**None of it has run on hardware.** Soft-RoCE shows that the logic holds, and that Stile's own code copies nothing. It shows no rate: it is itself a copy by the kernel, in an emulator.

## Who exposes memory

| Option | |
|---|---|
| A registration cache | It must learn of every `munmap`, and gives stale bytes if it misses one |
| NIXL, Mooncake and the inbox each call `expose` | That was the design. Transfers, the agent and libfabric would each have needed their own, and a lifetime to match |
| `register_region` does, and `expose` is for other buffers | Chosen. Every interface registers its memory already, and revocation is the moment to unpin |

The price is that a region with the right to read is readable by any member's card, even if its owner meant to hand out only grants. The lane has to ask for that, and docs/security.md says so.
A region that cannot be pinned is still served, since a registration that had worked should not begin to fail.

## When a mover has closed

The first version took a lost card, and a failed `ibv_destroy_qp`, for closed. The caller would have had its buffer back from a card that could still write.

| For a lost card | |
|---|---|
| Believe `ibv_destroy_qp` | A driver in its error state may report success for commands that never reached the card |
| Stay stuck for ever | Its endpoints could never be reset, though the card is back in seconds |
| Close our descriptor | A forked child, or a leaked mapping, keeps the kernel from cleaning up |
| Wait until its entry in `/sys/class/infiniband` has gone | Chosen. The kernel removes that only after its users' objects. The entry under `infiniband_verbs` goes first, and says that the removal has begun |

That order was seen on Soft-RoCE. That a real card's reset removes and adds its device is from memory of mlx5, and has not been seen.

Three more faults were found by reading, before any run:

- **A pause made a mover stuck.** It was judged by the time since `close()`. A process that was stopped for 3 s in mid-close would have woken to `device_failed`. No gap between two looks now counts for over 0.1 s.
- **Connecting shared a thread with destroying.** It blocks for a second for each peer that cannot be found, so three such peers would have made any mover stuck.
- **A node could end before its queue pairs had,** if an exposure kept the card open. Its memory would have been reused under a READ.

## The flush

| Option | |
|---|---|
| One loopback queue pair for the card | One failed flush would break every mover's, and its completions need a list of whom to wake |
| One for each mover that writes to a GPU | Chosen. It doubles those movers' queue pairs |

A flush needs a key that can read, even to memory that peers may not. So it has a protection domain of its own, and pins one page there.

## Left out

Each of these is for speed at a scale or on a card that only hardware could show: several queue pairs for a mover, a pool of them in INIT, and shared completion queues.
With a completion queue for each pair, no completion outlives its pair, so work requests need no generation. A completion still wakes the device's thread, which wakes the I/O thread.

**SEND stays.** It is the only way to sign or encrypt over RDMA, and on InfiniBand without IPoIB it keeps frames off the management network. Nothing has been measured that would justify deleting it.

**`zero_copy` is gone.** It was the one setting that gave up part of a promise, and paid only on loopback, where [the same-host mover](same-host-mover.md) now saves that copy.
To refuse the setting would have gained its users nothing, so it is ignored. A target still understands the records of an older node that lends.

## A history that a slow machine cannot fail

The older history over RDMA wants four processors, on which Soft-RoCE can crash its kernel. On one, a busy machine starves a node for 2 s, and its peers rightly fail.
QEMU's `-icount` gives the guest a clock that counts instructions, so a busy machine only makes the run longer. Each episode also waits for its own evidence, and is given no fixed time.

One run took 95 s beside a build. Of 78 MB of payload the cards read 61, and no CPU copied a byte of that. The rest went by TCP, around the faults.
With every cable of one node pulled, 3.5 MB were sent again. `stile qualify` passes there too.

## What went wrong

- A lane's `sent_bytes` and `received_bytes` count referenced payload. A test that took them for TCP's bytes waited for ever.
- Two nodes on one Soft-RoCE device never reach the packet filter, so a test of a dead rail passed. The same holds of `stile qualify` with no peer, which now says that it crosses no switch.
