# GPU memory by reference, and CUDA IPC

Nothing here has run on a GPU: none could be had. The stand-in copies on the CPU, so there are counts and no times.

## When to stage

Every put from a GPU was copied to the host before a lane was chosen, so no mover could have it.

| Option | |
|---|---|
| Decide when it is issued | Movers join lazily and come and go, and a failover still needs the bytes |
| Keep such puts to the lanes that have movers | It needs a second rule for when those are all silent, in the middle of the striper |
| **Stage when a lane declines** | One rule for joining, failover and peers with no mover. It costs one copy's latency at the first refusal, and then reads ahead |

A put of 4 MiB between two devices gave the driver 8 MiB to copy. With a card it gives none. Where some lanes lend and others do not, all is staged ahead, and some of that in vain.

## What to share

| Option | |
|---|---|
| Export the application's allocations, and read them into a private buffer under a guard, as between hosts' memories | CUDA's header makes it undefined to free exported memory before every importer has closed it, and a paused importer never does. It needs a driver call for each allocation before it can be lent, and a descriptor for each mapping of an expandable segment. An importer keeps a dead peer's whole cache allocated until it notices |
| The lender writes into a buffer of the receiver's | A paused lender's copy could land after the receiver had closed |
| **The lender packs into a buffer of its own, which the receiver imports** | Two copies on GPUs, as in the first. Any allocator will do, and a dead peer leaves 2 MiB a connection |

The price is a request and an answer between threads for each step, and that a paused lender cannot be read. Steps are not pipelined: other lanes fill the gaps. The first option may be faster for short blocks, which only a GPU can show.

**What failed.** The first version passed the conformance suite, and then hung a stand-in device within seconds of the history's start. A receiver may close its mover and take a duplicate, after which the put completes and its buffer is freed, while the lender is still packing it. A card or `process_vm_readv` may read freed memory harmlessly; the driver may not. To make the receiver wait for the lender would break the rule that closing needs no peer. So the lender holds the completion instead, and only for as long as such a copy lasts.

It stays off until it has run on a GPU. On one GPU without MPS, two processes' copies may also wait for each other's time slices.
