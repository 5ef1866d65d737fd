# Ranks on one host

**The problem.** Eight engines that shared one file with fixed ports: seven failed. With port 0 they started, on ports that no firewall can open. And the argument that names a rank's devices was ignored.

**Ports.** A range in each lane's `listen` would have needed new syntax in every parser of addresses. One range for the node needs none. Ports are taken from a random place in it. Lowest first would give each new
process the ports of the last that died, and a Mooncake peer that holds only `host:port` and raw addresses would take another rank for its restart.

**Cards.** Three options:

| Option | Verdict |
|---|---|
| Drop the other lanes | Loses the failover that users came for |
| A weight in the striper | A third kind of lane in the most delicate code |
| The other rails become fallbacks | Chosen: no new state |

The first version locked ranks out. Lanes pair by kind before subnet, so two ranks that preferred different rails each dialled from the wrong subnet, and with strict reverse-path filtering both lanes were silent.
A rail is now of either kind for pairing. What is left: such a pair's traffic counts as a fallback's, and is encrypted.

At first only `LOCAL_RANK` chose a group, and vLLM's workers do not have it, so there no rank preferred any card. An engine selects its GPU before it makes its agent, so that GPU's number now stands in.
It is taken through `CUDA_VISIBLE_DEVICES`: where each rank sees one GPU, every ordinal is 0, and all would have crowded onto the first group. If that variable has UUIDs, a rank still prefers none. This has run only on the stand-in driver.

**The doctor** reads the machine into plain values and judges those, so its tests describe machines. Its check of the GPU driver has never met a real one.
