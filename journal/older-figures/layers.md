# What each layer costs

Each layer was timed beside the one below it when it was written, on the machine and commit of the day. The transport has changed since, so the rates are not today's.

## Inbox

On loopback on 32 cores, with a cluster key, one inbox took 9,061 blocks of 2 MiB a second from eight senders, and rings with puts and a release took 9,001.
A lone outbox matches those puts with up to four blocks in flight, and reaches 0.7 of their rate with 16 (5,028 a second).
Measure with `stile-bench pair --via inbox`, `replay --via inbox` and `bench/python_inbox.py`.

## Transfers

GB/s of scattered pages from Python, between two processes on loopback with a cluster key: the median
and range of five alternating runs of `bench/python_transfers.py --seconds 0.5`. Both processes shared four
cores with other work, so compare only within a row, and mind the ranges.

| Requests | Options | `put_pages` | `push` | `get_pages` | `pull` |
|---|---|---|---|---|---|
| 512 pages of 64 KiB, four at once | | 3.26 (2.96-3.71) | 3.20 (3.08-3.55) | 3.36 (3.17-3.66) | 3.43 (3.04-3.81) |
| 4,096 pages of 4 KiB, four at once | `--page-bytes 4096 --pages 4096` | 1.20 (0.83-1.79) | 1.25 (1.02-1.72) | 1.13 (0.82-2.34) | 1.38 (1.31-1.63) |
| 32 pages of 64 KiB, one at a time, on eight quiet cores | `--pages 32 --depth 1 --seconds 0.15 --rounds 7` | 2.69 (2.53-3.12) | 2.80 (2.52-3.20) | 1.69 (1.62-2.08) | 1.74 (1.58-2.25) |

Slices beside whole pages, in GB/s, by `bench/python_slices.py` on loopback on 32 cores, with a cluster key: the median and range of three runs.
Whole pages have been pushed at 13 on another such machine, so the first column may flatter slices.

| A page | `push` | `pull` |
|---|---|---|
| 64 KiB, whole | 8.39 (7.33-10.43) | 5.35 (5.12-5.70) |
| 16 slices of 256 bytes | 4.30 (4.27-5.01) | 3.79 (3.68-4.03) |
| 64 | 6.01 (5.70-6.83) | 4.17 (1.63-4.68) |
| 256 | 6.32 (6.10-7.86) | 4.84 (2.50-5.06) |

## NIXL

`bench/python_nixl.py` lists 524,288 pages, and transfers 120,000 of them. These are medians of three runs. Those with no key are from an idle AMD EPYC with 32 cores.
Those with a cluster key are of commit 5d73e78a, on eight cores of a busy one, so the difference is not the key's alone.

| Call | With no key: takes, ms | Longest hold on Python's lock in any run, ms | With a key: takes, ms | Longest hold, ms |
|---|---|---|---|---|
| `get_xfer_descs`, from tuples | 28 | 1.8 | 44 | 3.5 |
| `get_xfer_descs`, from an array | 5.9 | 0.3 | 9.9 | 1.1 |
| `prep_xfer_dlist` | 3.5 | 0.3 | 6.7 | 0.9 |
| `make_prepped_xfer`, from lists | 5.4 | 1.5 | 8.4 | 1.0 |
| `make_prepped_xfer`, from arrays | 3.6 | 0.3 | 6.2 | 0.6 |
| `transfer` | 0.3 | 0.5 | 0.4 | 0.4 |

`tests/nixl/run.py --module stile.nixl --time STILE` moves bursts of 256 MiB in scattered pages of 32 KiB, with a key, over three bridged `veth` links with an MTU of 1,500.
With your NIXL and the plugin, `--time UCX STILE` compares the two.

## Python

[bench/python_pair.py](../../bench/python_pair.py) follows the rules of [`stile-bench pair`](../../docs/internals/pair.md): two
processes, 2 MiB blocks as batches of 32 puts, 256 MiB in rotation, and stamps written and checked, all
in Python.

    build/stile-bench pair --op handoff --depth 8
    PYTHONPATH=build/python /usr/bin/python3 bench/python_pair.py --depth 8

Eighteen alternating runs of 2 s, over loopback on a 32-core AMD EPYC virtual machine:

| Handoffs a second | Median | Range |
|---|---|---|
| C++ | 4,188 | 3,767 to 4,703 |
| Python | 4,095 | 3,684 to 4,992 |
| Python over the C++ run before it | 0.98 | 0.88 to 1.20 |

No block was wrong. The bytes never pass through Python, which makes three calls for each handoff.

## The libfabric provider

`stile-bench pair --via provider` makes a handoff of 32 calls of `fi_write` and an add with
`FI_FENCE`. These are handoffs a second on loopback, on 32 cores of an AMD EPYC: the median and range of 12
runs of 4 s each, taken in turn.

| Depth | `--via stile` | `--via provider` | Ratio of medians | Median ratio of neighbouring runs | Target |
|---|---|---|---|---|---|
| 1 | 1,582 (1,324-1,967) | 1,513 (1,244-1,871) | 0.96 | 0.93 | ≥ 0.9 |
| 8 | 2,377 (2,074-3,035) | 2,479 (1,751-3,274) | 1.04 | 1.04 | ≥ 0.9 |

They are from before [the fixes](../bugs/README.md) of version 0.2, when `zero_copy` still defaulted to `automatic`. The provider keeps a record of each operation, which [costs small ones](../bugs/fabric-out-of-memory-ends-process.md) most.
The runs vary by more than the two differ. libfabric cannot wake a target when an add lands, so there
the receiver looks at its counter every 100 µs.

## LMCache's benchmark on the Mooncake engine

It is as fast as a plain endpoint, within the noise. These are the medians of three alternating runs, in GB/s, over loopback with a key. Both processes shared three cores of a busy machine.

| | Reads | Writes |
|---|---|---|
| LMCache, `--num-objects 10 --object-size 10MB` | 3.3, 3.1, 1.9 | 2.3, 3.3, 2.9 |
| `get_pages` and `put_pages` in `bench/python_transfers.py --page-bytes 8388608 --pages 16 --depth 1` | 2.4, 1.7, 2.6 | 2.6, 1.8, 2.7 |

`bench/python_mooncake.py` times senders that write slices of the same pages at once. On 32 cores, a call with 120,000 slices of 256 bytes takes 44 ms alone, and 86 to 108 ms beside another.
