# Behind a proxy, a dead Mooncake peer takes 30 s to fail

**Status:** open, by choice. It costs only time.

**Found by** an independent model that tested public reports.

**How it shows.** Connections to the receiver go through a sidecar proxy, and the receiver is killed. A write gives -1 after `MC_TRANSFER_TIMEOUT`, and not after two seconds.

**Cause.** A transfer gives up early only if every lane refuses connections. The proxy accepts, and then hangs up.

**Why it stays.** A proxy does the same while it cannot reach a living peer. To take that for death would fail every transfer in an outage of over two seconds, which the timeout promises to ride out. This was argued, and not built. The manual now says so.
