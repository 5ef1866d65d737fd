# On a ration and a busy machine, endpoints fail beside a sound fallback if the fabric's MTU is broken

**Status:** open. It was found too late for its cause to be traced, and no fix has been tried.

**Found by** independent testing of the core. 0.2.1 has it too.

**How it showed.** A node with 1,024 descriptors had 800 endpoints, each with a block of 8 KiB every 300 ms. The fabric dropped packets of over 1,000 bytes, and the fallback was sound.
There were 400 to 790 `peer_failed` in 10 s. It needs busy cores: it showed in five runs of five with four to nine scenes at once on four to eight cores, and in neither of two with two at once.
With 16,384 descriptors none failed, nor in one run with 400 endpoints.

**Cause.** Not known.

**Test.** tests/known/ration-misses-the-fallback-on-a-broken-mtu, which is expected to fail while the cores are busy.
