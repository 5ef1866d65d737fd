# NIXL's listen port, and partial metadata

**Problem.** ModelExpress and NIXL's own examples exchange metadata at a well-known port, and PyTorch and Dynamo send it in parts. Stile ignored the flag and lacked the calls.
Metadata holds the keys to an agent's memory, so that port is as sensitive as the lanes are.

## The port

| Option | Why not, or why |
|---|---|
| Plain TCP, as in NIXL | Anybody could fetch the keys, or leave metadata that sends writes elsewhere. It would need a handshake, key rotation and bounds of its own |
| The agent's first lane takes the port | Lanes are on the cards that the operator chose, and peers name the host by any address. The handler would also wait for the agent's locks on a thread that moves pages |
| **A second node, with one lane on the wildcard** | Chosen. It has the lanes' handshake, encryption and bounds on strangers, for one more node's threads |

| How the bytes go | Why not, or why |
|---|---|
| Notifications both ways | The listener would have to dial back, and a sender would not learn of a refusal |
| A region and a get for each fetch | Quicker for long metadata, but the listener must then know when to revoke each |
| **Calls alone** | Chosen. A result has only 64 bytes, so a fetch takes a round trip for each 16 KiB, or 680 registrations |

A restarted peer's metadata is refused, as by `add_remote_agent`. To replace its predecessor silently would be convenient, but a request for the old process is bare addresses and a name, and would then be written into the new one.

## Parts

Parts come late and out of order, and registrations may overlap. To keep every registration ever heard of would let a dead, larger one hide the living one at its addresses: the transfer would fail as revoked.

| Option | Why not, or why |
|---|---|
| A new registration displaces whatever overlaps it | A pool and a view of it, sent apart, would displace each other |
| A part includes whatever overlaps it | It would open the pool to a peer that was only given the view |
| **A part has digests of the keys of what overlaps it** | Chosen. The reader drops what the newer part does not vouch for |

The mark and the digests go as one-byte registrations at addresses that no memory has, so an earlier release reads a part as whole metadata. tests/nixl/peer_memory_test.cpp checks the merge against random owners.
