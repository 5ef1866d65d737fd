# Checking registered memory

**Problem.** Read-only memory could be registered with every right, and a peer's put then ended the target with SIGSEGV.

| Option | Why not, or why |
|---|---|
| Catch the signal | A library must not own SIGSEGV, and the mistake is better told to the program that made it |
| Touch each page, or `MADV_POPULATE_WRITE` | Registering would commit all of a sparse region |
| Read `/proc/self/maps` | With 60,000 mappings, 2.9 MB of text for one page's registration. Kept for kernels before 6.11 |
| **The `PROCMAP_QUERY` ioctl** | Chosen. One call for each mapping in the range, and no text |

Without `/proc`, `msync` still finds holes, and the rest is trusted: refusing would break a program in a bare chroot that was correct before.
The Mooncake engine had a parser of its own for the same file, which has gone.

The libfabric provider falls back to the read right, since a library above it may ask for every right on what it only sends.

**Not mended.** A put's source is not checked: that would be a system call an operation. And a page fault that takes seconds still holds an I/O thread. With
userfaultfd holding one peer's put, another peer's ping failed after 2.0 s. Both are requirements now, in the headers.
