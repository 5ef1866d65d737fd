# Reads from a dead NIXL peer

**Problem.** Each read from a killed prefill server took the whole deadline of 10 s, and then raised `nixlBackendError`. Later vLLMs recover on `nixlRemoteDisconnectError`, and decode could have computed those prompts meanwhile.

| Option | Why not, or why |
|---|---|
| Forget the peer at the first failure, as NIXL does | One long outage would bar a living peer for good, in programs that never add it again |
| Give up after 2 s when every lane refuses connections | A firewall or a restarting proxy refuses too, and lone notifications would lose their ten minutes. It does nothing for a dead host |
| Refuse for a fixed time after a failure | Too short for a dead peer, and too long for one that is back |
| **Refuse while a probe is being dialled and has no answer** | Chosen. The knowledge is never older than the last dial |

The probe is an empty notification, so it shares the endpoint and the pacing of any other transfer. It lasts a minute, and refused reads renew it, because dialling a dead peer for ever costs CPU time.

A failure counts only if the program sees it within a second. Otherwise the peer may long be back, and the next read would be refused before the probe's first round trip. Any transfer that succeeds also ends the refusals.

`WRITE`s still try. A failed read costs a recomputation, but a sender may have nothing else to do with its pages, and programs were told that the next write tries again.

`nixlRemoteDisconnectError` is a subclass of `nixlBackendError`, so a program that caught the latter for silence still does.

**The history check** required every failure to have waited out its deadline. A read that has not is now judged by two rules of its own, each with a forgery: an earlier transfer to that peer has failed after its whole deadline, with no success since; and the peer was silent within the last half second.
