# Fuzzing: 115 million executions

`./dev fuzz --seconds 240` at f467ca8, under AddressSanitizer and UBSan, from corpora grown in shorter
runs. Nothing failed.

| Target | Executions | What must hold |
|---|---|---|
| frames | 64,058,037 | The decoders stay inside their input, and pass only what is in range |
| handle | 24,505,165 | What parses survives being printed |
| address | 12,601,154 | The same; errors are short and printable |
| config | 6,868,669 | It is read or refused |
| handshake | 5,465,166 | No admission with another key, or after one changed byte |
| target | 1,037,847 | Guard bytes, rights and revocations hold; memory is bounded; pins and loans are returned |
| origin | 597,851 | One outcome each, in order; no buffer is overrun, or used after its completion |

The last two are the ones that matter most, and they got the fewest: an execution there is a whole
session. They draw frames field by field, close to what an honest peer would send, since raw bytes
seldom get past the first check.

## After lending

Two minutes each on a busy machine, with the same sanitizers, once the sealed stream had been added.
Nothing failed.

| Target | Executions | What must hold |
|---|---|---|
| unsealer | 154,603 | It passes on what a plain reading of the whole stream finds, as soon as it can, and writes nothing else |
| target | 341,422 | As above |
| origin | 155,017 | As above; and 64,618 more once it had been taught to switch lending on and off |

## Can the checks fail?

We broke the code by hand, one line at a time. These edits were not kept.

| Broken | Caught by |
|---|---|
| A bounds check that wraps; no check of rights | fuzz target |
| No check of a reply's length, or of an ack's ranges; sending from a completed put's buffer | fuzz origin |
| The target's nonce is constant | `hostile.Stranger.CannotReplayAMembersHandshake` |
| No cap on strangers; no pause when out of descriptors | `hostile.FewDescriptors.*` |
| No cap on unread replies, on unread acks, or on held operations | `hostile.Greedy.*` |
| The checksum is a constant | `faults.Lending.ABufferChanged*`, and four tests in `lanes` |

The cap on unread acks got away at first. The target answers a whole read of probes with one ack, so a
flood earns few. A test that goes one probe at a time catches it.

## The TOML parser

The config target does not see inside Debian's toml++ 3.3, which is a library built without
instrumentation. Compiled in with its assertions on, toml++ trips one on some malformed keys, and reaches
an "unreachable" in its Unicode tables. All 415 such inputs that we collected pass without harm through
the library that we link. A configuration file is trusted input, so we left it at that.
