# Grants

**Problem.** To shut out one cancelled request, an owner had to revoke its whole pool, or register every page of every request by itself. That gives a request of 120,000 pages
as many keys, and each registration checks the mappings and takes the lock that all I/O threads share.

| Option | Why not, or why |
|---|---|
| A region for each page | 3 to 5 µs a page, and the keys must travel |
| A bitmap over the region | Needs a page size, and costs by the pool's size and not by the request's |
| A table of who owns each page | Two grants could not share a page, as readers of one prefix do |
| **A second key to the region, with its sorted ranges** | Chosen |

The protocol sees only `RegionView::gate`, which is null for a plain region. It is asked about the caller's whole request, so a long put that runs out of its grant is refused before its first piece.
A copy pins the grant and the region. So revoking a grant waits only for its own copies, and revoking a region need not find its grants.
The keys are in 32 shards of their own. A session remembers its last grant, and so the ranges are freed at the revocation and not with the object.

**Numbers**, on four cores of a machine that was busy with builds; the range of seven runs.

| | |
|---|---|
| A grant of one page, with up to 10,000 live | 0.9 to 2.1 µs, and 0.3 to 1.1 to revoke |
| `register_region` of one page | 3.7 to 5.6 µs |
| A grant of 120,000 shuffled ranges | 4.2 to 9.5 ms |
| 120,000 shuffled puts of 256 bytes, by the region | 80 to 105 ms, and 203 in the first run, which connects |
| The same by that grant | 147 to 170 ms, and 205 in the first run |

**A wrong guess.** A binary search of all the ranges took 174 to 216 ms for those puts. An index by the offset's high bits was expected to remove nearly all of the difference, and removed about a third.
What is left, 0.5 µs a put, is mostly in the lookup, and is presumably two misses of a cache that the copies keep emptying. Fetching ahead for a whole bundle has not been tried.
