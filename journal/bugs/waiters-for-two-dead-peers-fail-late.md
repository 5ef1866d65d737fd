# Transfers into one page from two dead peers fail one deadline after another

**Status:** open.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Two peers have died. Four READs into one page are posted at once, from each peer in turn. The control reads all four from one. They fail after 10, 20, 30 and 40 s, in 5 of 5 runs.

**Cause.** A waiter counts silence only if its blocker has the same `Peer` object.

**Fix.** None has been tried yet. The finder's proposal: Time each waiter's own peer from the post on, with an empty probe as the messenger does.
