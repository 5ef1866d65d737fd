# A block was confirmed that the agent's file then called damaged

**Status:** fixed.

**Found by** an independent model that read the handshake. No real node was seen to do it.

**How it showed.** The table of slots served a sender whose address had port 0. The file keeps that address as text, which does not parse, so no program could have received the block, and no later agent would have started.

**Cause.** The address in a handshake is not validated.

**Fix.** An inbox opens no stream for such a sender.

**Test.** `Slots.GoToNoSenderWhoseAddressAReceiverCouldNotRead` in tests/inbox.
