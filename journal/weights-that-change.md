# Weights that change before their offer is closed

## The problem

A trainer that stepped its optimizer before it closed its offer gave peers a mix of two versions. They were told of success, and relays spread it. The manual forbade it, but nothing could see it.

## Options

| | |
|---|---|
| Copy the tensors at `offer()` | Not built. It doubles their memory, and a relay's can change too |
| Protect the pages | Not built. It kills the trainer, and does nothing for a GPU |
| Hash after `offer()` has returned | Not built. An early step would be in the digests |
| One digest of the set, checked at the end | Not built. Relays would have spread the mix, and nobody would know whose it was |
| Send all the digests first | Not built. They are 17 MB for 140 GB, and each hop would wait for them |
| **A digest for each 64 KiB, which travels with its read** | Chosen. That is the least read, so the line's delay stays as it was |

A receiver that finds a change tells its source, which hashes that chunk itself and closes. So the fleet needs no list of bad members, a receiver whose own program is at fault closes nobody else, and an offer's program is told by `close()`.

A GPU's bytes are copied to the host to be hashed. A kernel would spare the bus, but would need code for each architecture.

## Cost

1 GiB in 300 tensors between two nodes of one process, with a key, on four cores of a busy Zen 5 machine. Each figure is the median of three versions, and old and new took turns.

| ms | Before | With digests |
|---|---|---|
| `offer()`, with the same-host mover and over TCP | 3 to 4 | 65, 70, 54 and 63, 96, 57 |
| A fetch with the mover | 108, 151, 119 | 150, 153, 135 |
| A fetch over TCP | 219, 308, 282 | 367, 326, 261 |

The runs are noisy: the medians are 26% and 16% longer, and the two nodes' CPU time 28% and 12% more. One thread hashes about 17 GB/s, which bounds a receiver. More threads are the first thing to try on faster links.
Nothing has run on a real GPU, and the runs on shaped links were not repeated.
