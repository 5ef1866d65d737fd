# A Mooncake buffer that was not for peers was readable by their cards

**Status:** fixed.

**Found by** an independent model that read Mooncake's sources against the code.

**How it showed.** By reading. With a direct RDMA lane, a buffer that was registered with `remote_accessible=False` was pinned with the right to read it from afar.

**Cause.** It was exposed as readable, so that writes from it could go by the cards.

**Fix.** It is exposed only for reads to land in.

**Cost.** Writes from such a buffer go as bytes.

**Test.** None. The right is a flag of the card's registration, and no test runs a Mooncake engine on a direct lane.
