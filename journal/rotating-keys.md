# Rotating keys

**The problem.** A node read one key when it started. Changing it meant restarting every node together, and a member could not be expelled.

## Which key a connection uses

| Option | Steps to rotate | Cost |
|---|---|---|
| **The origin dials with its first key; the target finds it by the voucher** | 3 | No change to the wire. One HMAC for each key that the target tries |
| The target lists its keys, and the origin picks one that it has | 2 | The voucher would come a round trip later. It is what lets a target tell a member from a flood at once |
| The origin tries its keys in turn | 2 | A refused dial for each wrong guess, and state for each peer |

## What happens to a withdrawn key's connections

Leaving them is simpler and costs no redial. But a sound connection lasts for ever, so whoever had a leaked key would keep what it had. They are closed.
A link remembers a 16-bit number for its key, in what was padding, and compares it with at most eight others in each run.
`Keys.AreRotatedUnderLoadWithNoErrorAndNothingDoneTwice` goes through four rotations under fenced puts, gets and fetches.

## How a node learns

A signal is not a library's to take. inotify misses network file systems, and a user gets 128 instances, fewer than the nodes that some machines run.
So a thread reads the file every second. It believes new contents after a second read, 100 ms later, since a half-written file may lack a key.

`Config::load` has always filled in `key`, and programs may replace that. So a `key` that is not in the file wins, and the file is then not followed.

## What went wrong

The first version moved the keys to a keyring, and left the test for "this node has no key" looking at the old field, which was now always zeros.
Handshakes succeeded, all seven tests of rotation passed, and **nothing after the handshake was signed or encrypted**. Only tests that look at the wire failed, such as
`Relay.ReadsPayloadsAndRegionKeysOnlyIfNeitherEndEncrypts`. Two nodes of one build agree on any mistake.
