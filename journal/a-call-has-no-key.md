# A call has no key

**The problem.** A test killed a peer whose private lane also led to a neighbour, reset the endpoint and sent a notification. The neighbour got it, and the sender heard `ok`.
A reset may be answered by a node that has only some of the lost peer's lanes, or a restart on other ports would be locked out. That is harmless for puts, whose handles name an owner and
whose keys a neighbour refuses. A notification or a call has neither.

| Option | Verdict |
|---|---|
| An `owner` argument | The default stays wrong |
| Always the process that the address names | An ordinary restart would need a special step |
| Refuse such a node the reset | Brings back the lock-outs |
| Let it answer, but send it no call until the application names it | Chosen |

A successor is *presumed* unless it has every lane or the name that was given, or answers on every lane. A handle of its own, or a redirect to its address, ends that.
The cost: after a restart on other ports, a program that only notifies must connect to the new address. The error says so.
