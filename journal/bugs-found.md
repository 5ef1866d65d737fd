# Bugs found, and how

## A large put that overran its region was written in part

Each 64 KiB piece was checked against the bounds alone, so the pieces that fitted were written before
the last one was rejected. Bad input must change no memory. Pieces now carry the length of the rest of
their put. Found by `node.Rejected.*/LargePutOneByteTooLong`.

## A cluster key of zeros opened a node to everyone

A node without a key signs its handshakes with zeros. So `config.key = ClusterKey{}`, or a key file of
zeros, passed the rule that listening beyond loopback needs a key, and then admitted any node that had
none. `Node::start` now refuses that key. Found by reading the handshake with an attacker's eye, and
shown by `hostile.KeyOfZeros.IsRefused`.

## An agent could not replace one that had just been killed

A shared region's creator holds a lock on its file, to show that it lives. The lock was taken through
the descriptor that was mapped, so it lasted as long as the mapping, and the kernel may free a large
process's memory after its parent has seen it die. The successor then said "in use". The mapping now
comes from a second descriptor. Found by `tools.Agent.StartsAgainOverWhatAKilledOneLeft` under TSan.
