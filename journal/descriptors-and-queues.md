# Descriptors and queues for 4,096 peers

## The soft limit

**Problem.** Nine known issues needed a node with few descriptors, and the usual soft limit of 1,024 gave everyone such a node.

| Option | |
|---|---|
| Raise it to the hard limit as the node starts | It changes every small program, and its children. Sockets then fill the low numbers, and the application's next file breaks `select()` |
| A setting | One more knob in five interfaces, for what `setrlimit` already says |
| **Raise it when a socket gets number 256, and move sockets above 1,023** | Chosen. It costs three more system calls for each connection of a large node |

It rises eightfold at a time, since each growth of the kernel's table stops threads that want a descriptor for 15 to 30 ms. A limit that the program has lowered since Stile was loaded is kept to.

The nine issues remain under a *hard* limit of 1,024. Their rig now sets that, and their tests are still expected to fail. The README has one row for them, and docs/scale.md the list.

## Queues

**Problem.** Each endpoint could queue 131,072 operations, which is 10 MiB, and 544 MiB stayed resident after an overload toward 511 peers.

Endpoints now borrow from one budget, 512 operations at a time, so the usual call touches nothing shared. Three cases are never refused: a flush or reset; a caller with nothing outstanding, who would have
no completion to wait for; and the transfer layer, which has its own window and takes a refusal for a failure. So the bound is not strict: 4,096 endpoints with one huge batch each pass it.

Repaying only at the next call or trim would have been simpler. But a program that fills and flushes nine endpoints in turn within a second would then be refused with nothing queued.

Pages from `mmap` would go back by themselves, but every flood would pay their faults. `malloc_trim` after a fall of a quarter of a million operations costs nothing until then.
A flooded endpoint that stayed in light use never freed its ring, since each call put the trim off. Now only another flood does.
