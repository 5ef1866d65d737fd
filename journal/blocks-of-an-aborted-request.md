# The blocks of an aborted request

**Problem.** vLLM 0.10.2 frees an aborted request's blocks at once, though a `READ` is filling them. [Ordering our transfers](nixl-order-and-lost-notifications.md) protected a later `READ`, but not what the model writes.
The manual called it vLLM's fault, which no transport can prevent, and no test showed it. The scene with an abort passed only because its cache was so large that freed blocks were not used again.

With a cache of 128 blocks it showed at the first try. A request of 1,500 tokens was aborted while its `READ` was stalled, and decode then computed a prompt of 1,000 by itself.
All twelve tokens of an answer to that prompt were wrong. The damage outlives the request, since vLLM keeps those blocks as a cached prefix.

| Option | |
|---|---|
| Finish each `READ` inside `transfer()`, as NIXL allows | Every request on the server would wait for each handoff, and for ten seconds in an outage. Nor is it enough: a `READ` that waits for vLLM's first handshake with a peer is posted *after* the abort |
| Land a page only if its bytes are as they were at the post | It reads every page twice, from the GPU, races with the model's kernels, and has the same hole |
| Cancel a `READ` that nobody checks any more | vLLM goes on checking it |
| A connector of our own, which the user names | Sound, but whoever follows vLLM's own documents would still get wrong tokens |
| **A vLLM plugin that extends `NixlConnector`** | Chosen |

So it was true that no transport can prevent it. The wrong guess was that we are only a transport. vLLM loads plugins by entry points, and the folder of `stile.compat` is already on its path.
A connector may tell the scheduler to keep a finished request's blocks, and later that it may free them: that is how prefill keeps its own. The plugin does so for a request whose `READ` has not been reported by every rank.
No file of vLLM is edited, and nothing happens unless that folder is on the path. One private name is used, the factory's table of connectors, since vLLM refuses to register a name twice.

vLLM has since [done the same in its scheduler](https://github.com/vllm-project/vllm/pull/32255), in a pull request of January 2026. We took it that 0.17 has that, and did not check which release was the first.
The plugin leaves those versions alone. It has run only with 0.10.2, the newest that conda-forge had.

**Cost.** An aborted request's blocks are held until its `READ` ends. With a dead peer that is the deadline, at which 0.10.2 ends anyway.

**Tests.** `an_aborted_requests_read_lands_in_nobodys_blocks` in `./dev vllm`, which fails without the plugin. The gate has only vllm_plugin_test.py, on a stand-in.
