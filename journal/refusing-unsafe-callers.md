# Refusing callers that give wrong answers

## The problem

vLLM, SGLang, LMCache and Open MPI 4 can each give wrong answers over a transport that keeps every promise. Stile patched some versions, logged a warning for others, and said nothing of SGLang or Open MPI.
LMCache's guards were applied wherever methods of the right names existed. That [lost chunks with 0.5.0](bugs/lmcache-05-guard-drops-shared-prefix.md) and [hung 0.5.8](bugs/lmcache-058-guard-hangs-failed-load.md).

## What is known of the versions with no guard

Their trees were not available, so this rests on their public threads, and nothing here was run.

| Engine | Its own fixes | What is left |
|---|---|---|
| vLLM | Aborted loads (pull request 32255), recovery from a failed load (26171), leases on prefill's blocks (41383), sibling transfers (56104) | Issue 52234, open, shows 0.29.0 answering from another prompt's blocks after prefill had reused them, and garbage after a failed transfer |
| SGLang | No new write after an abort (27372). Pages held until prefill has drained (35049 and 35360), behind an environment variable | Pull request 38961, open, says that the hold usually ends by its timeout, and does not cover other failures or prefill's pages |

No version is known to be safe. So the table lists what is guarded, and a version that nobody has seen yet is refused too.

## Recognising an engine

| Option | Why or why not |
|---|---|
| In vLLM's plugin | `VLLM_PLUGINS` skips it, and SGLang has none |
| By installed packages, or `sys.modules` | It refuses a program that has only imported one. It would also judge vLLM where LMCache owns the pages |
| **By the modules on the stack of the constructor** | Chosen. It runs once for each agent. The innermost engine counts. For vLLM only its KV connectors do, and a guarded connector's module must be among the callers. All of SGLang counts, since it shares one Mooncake engine among its uses |

The stack alone [missed an agent that was made late or on another thread](bugs/unguarded-engines-pass-the-refusal.md), so what is loaded now counts where it names no engine. Neither sees NIXL itself with the backend `STILE`.

## Choosing LMCache's versions

The first plan was a range, 0.5.9 and later, since those have every hook. Running each showed that [0.5.9 with Mooncake's API served 40 wrong chunks of 100](bugs/lmcache-059-mooncake-read-is-not-cancelled.md). So versions are exact, and one is added only after a run.

| Versions | Run | Result |
|---|---|---|
| 0.5.0 to 0.5.6, both PD backends; 0.4.7, synchronous | Two prefills hand 28 prompts with shared prefixes to one decode. Outages fail three of the writes | The other 25 were whole and right, and all 256 slots came back |
| 0.4.7, asynchronous | The same | No wrong chunk, but 11 prompts lost their prefix to an earlier reader, which is that version's own rule |
| 0.5.9, 0.6.0 and 70319cd | Whole servers, by both APIs. A read, or a write, of 100 chunks outlasts its 30 s | No wrong chunk in the 12 cases, after that fix |
| The same three | Three servers for 45 s, with lanes cut, outages, pauses and a kill | No wrong chunk in 2,127 |

## Can LMCache go round its guard?

The scripts for [a read](bugs/lmcache-timed-out-read-poisons-cache.md) and [a write](bugs/lmcache-timed-out-write-poisons-peer.md) that time out still overwrite a cache. They import no LMCache: they post a transfer, stop polling, and refill its pages, with no call that a transport could see. No fix can make them pass, short of failing every long transfer.
Real LMCache had two ways round: another version, and a path without Stile's folder. Now the constructor refuses the first, and installs the guards itself for the second.
Called 0.7.0, the servers of 70319cd did not start. With the override, and so unpatched, they served 40 and 27 wrong chunks of 100, so the scenes with whole servers do test the guard.

## Open MPI

| Option | Why or why not |
|---|---|
| Refuse only if the ranks do not divide among the hosts | Six ranks on three hosts lost three puts, by a communicator of four |
| Refuse in `fi_getinfo` | Every job that lists the providers would print the message, though it uses another |
| **Refuse a domain that is opened inside `MPI_Init`** | Chosen. That is Open MPI's own. It reads two of version 4's exported variables, and the launcher's count of hosts |

The cost: mpi4py asks for `MPI_THREAD_MULTIPLE` by default, so its programs need one more variable, and jobs on three or more hosts need the override even if they are even.
