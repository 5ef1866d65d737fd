# Signing and encryption

**The problem.** Every real deployment has a cluster key, and signing with UMAC was the largest cost that Stile added to the sockets beneath it. Nothing was encrypted, though cache blocks encode users' prompts.

## Which library

Milliseconds for 2 MiB in chunks of 24 KiB, on one core of a busy Zen 5 machine. Ranges are of three runs.

| | Sign: cold | cached | Encrypt: cold | cached |
|---|---|---|---|---|
| `memcpy`, the floor | 0.12-0.20 | 0.03 | | |
| Nettle's UMAC-64, as before | 0.22-0.27 | 0.19-0.22 | | |
| **ipsec-mb 1.3, AVX-512** | 0.12-0.14 | 0.10-0.11 | 0.29-0.41 | 0.14-0.17 |
| ipsec-mb, held to AVX2 | 0.42-0.59 | 0.42-0.56 | 0.58-0.84 | 0.47-0.76 |
| libgcrypt 1.10 | 0.32-0.42 | 0.34-0.41 | 0.69-0.81 | 0.44-0.54 |
| OpenSSL 3.0 | 0.29-0.50 | 0.28-0.42 | 0.55-0.91 | 0.55-0.79 |
| Nettle's GCM | 0.76-0.82 | 0.77-0.85 | 1.40-1.52 | 1.17-1.21 |

Cold bytes are now signed as fast as they can be read. Nettle is the portable path, since it was already a dependency and has no global state. OpenSSL would encrypt twice as fast there, and is the thing to try on Arm, where nothing was measured.

**A wrong guess:** that GMAC could replace UMAC everywhere. An earlier measurement had put UMAC at 0.5 ms. At 0.2, a processor without 512-bit carry-less multiplication would have signed two to four times slower than before.
So UMAC stays as a third cipher, and a node offers GMAC only where it is the faster.

## What it gains by itself

One build of the code, and a second whose handshake withholds GMAC, so that it signs by UMAC as the last release did. Nothing else differs.
`stile-bench pair --depth 16 --seconds 2`, four alternate runs on eight cores that nothing else used. The machine's other 24 were busy and share its memory, so every rate is low. No block was wrong.

| | Fenced: GB/s | CPU for a block, ms | With `--release`: GB/s | CPU, ms |
|---|---|---|---|---|
| No key | 4.2-5.4 | 1.84-2.06 | 6.7-7.6 | 1.44-1.65 |
| UMAC, as before | 3.3-4.3 | 2.42-2.83 | 5.2-5.8 | 1.89-2.23 |
| **GMAC** | 3.7-4.9 | 2.01-2.15 | 6.1-7.5 | 1.49-1.65 |
| Encrypted | 3.4-4.2 | 2.38-2.49 | 5.5-5.9 | 1.92-2.03 |

By the medians, GMAC saves 0.5 ms of CPU a block, a fifth of all, and moves 18% more fenced and 26% more released. A key now costs under a tenth more CPU than none, where it cost a third more.
Encrypting costs what signing used to. It keeps the signed rate when fenced, and 80% of it when released; the worst single round kept 73%.

## What it costs in all

`stile-bench pair --depth 16 --streams 1`, three alternate runs on four cores of a machine with a load of over 60. Rates there mean little.

| | CPU for a block, both ends, ms | GB/s |
|---|---|---|
| No key | 1.28-1.38 | 1.9-2.2 |
| Signed | 1.31-1.47 | 1.8-2.8 |
| Encrypted | 1.61-1.71 | 1.5-1.9 |

A handshake with the first seal in each direction, both ends together and with the X25519 agreement remembered, took 38.6-39.2 µs and now takes 12.7-13.0.
About 8 µs of the gain is four key expansions, at 0.13 µs for 2.1. The rest is HMAC by Nettle, which uses the SHA instructions that libsodium does not.

## Details that matter

- **Tags have 128 bits**, so a seal grew from 16 bytes to 24. A GCM tag cut to 64 bits would pass a forgery once in 2^53 tries, which is worse than UMAC's.
- **Nonces.** The sealer seals a batch, and a full socket may take only part. The rest is sealed again under the same numbers, perhaps with other bytes. That is safe only because no byte of it has left, and a chunk that has begun to leave is finished from a copy.
- **Keys change every 2^20 seals.** Each is derived from the seal's number, and not by a ratchet, because of that going back.
- **A lent seal's 32-bit check is an HMAC.** A short GMAC whose guesses can be tested tells of the hash key.
- **Memory.** The first version kept the 16-byte secret inside the link, which saved a keyed link an allocation. It cost a link without a key 48 bytes, and `Memory.AnIdlePeerKeepsNoBufferOnAnyLane` failed. Expanded keys go when a link falls idle.
- **One end is enough to encrypt.** An origin that has one typed port does not know that it is a fallback, and a target does not know that the origin leaves by its own fallback. So each judges, and withholds the signing ciphers from its offer.

## Tests that changed

`Signed.*` now run under each cipher as `EveryCipher/Signed.*`, and `Signed.OnlyItsSenderCanExcuseAChunkAsLent` is `SignedLoan.OnlyItsSenderCanExcuseAChunkAsLent`. Their assertions are the same.
The handshake's tests of "a later release" use cipher 3 for the unknown one, where they used 1.
