# libfabric: a fenced write behind a silent relay's block could wait two seconds twice

**Status:** fixed.

**Found by** the provider's model, as clang builds it.

**How it showed.** A write's process answered a question about keys and then died, while the write waited for a block that had gone by a silent relay. It failed up to 4 s later.

**Cause.** [The wait for relays](x11-signal-passes-block-with-nobodys-key.md) caused it. Nothing was outstanding at the write's own process meanwhile, so no deadline ran.

**Fix.** The process is asked again for as long as the wait lasts, which costs a small call each round trip. Cancelling the write instead was tried, and failed healthy work in 1 to 2% of the model's seeds.

**Test.** `Model.NoWriteWaitsTwoSecondsTwice` in tests/fabric_model, under the sanitizers. It has run only on the model's stand-in.
