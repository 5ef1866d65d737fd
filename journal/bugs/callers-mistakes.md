# Three mistakes of a caller's that Stile cannot see

**Status:** open.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**An add announces a block whose put was refused.** The queue is full, a put gives `try_again`, and the caller overlooks that. Room comes, and the fence and the add are accepted.
A refused call issues nothing, and the endpoint is not told which puts make a block. A caller that has given the block up, sent it by another endpoint, or put it again in other pieces makes the same calls as one that forgot.
So an endpoint that refused adds until the same put came again would stop those sound programs, and to make `try_again` stick would turn every full queue into a failure, against promise 5.
C++ marks the result `[[nodiscard]]`, and Python raises. A batch is accepted whole or not at all, so a block that is one batch cannot be torn.

**A put lands on what was mapped over a region.** The program freed the memory without revoking it. A region is a range of addresses. `userfaultfd` can report an `munmap`, but many containers forbid it, and a `free` that keeps its pages makes no system call at all.

**A node's own put from memory that has gone ends its process,** as `memcpy` would. That includes a file that is too short. Only accesses to regions are guarded, since there a peer chooses the moment.
This one could be turned into an error, by guarding each place where a lane reads, hashes or fills a caller's buffer. That has not been tried.

**Test.** `CallersKnownIssue` in tests/node, which passes only if it sees each.
