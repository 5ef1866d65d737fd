# Two chance failures under TSan

Each failed once in a whole gate, and each had a cause in the product. Neither test was changed.

**Half-open connections came to 16.3 MiB, where 16 are allowed.** The handshake had grown to 1,608 bytes, which a sanitizer's heap rounds up to 1,792.
A quarter of it was room for a verdict, which no stranger that stays silent ever gets. That is now made when it is needed. Sixteen runs at once then passed.

**A lane of 40 Mbit/s never showed a rate under 80 in a minute.** Siblings that are limited by their threads have no measured rate, so each trial presumes the slow lane to do an eighth of 4 GB/s.
Samples bring that down step by step, and on a slow machine the next trial can come first. That is by reading: the wait of a minute was not seen again.
The snapshot of a lane that is called slow now gives no more than it has been seen to deliver. With 32 runs at once, each on one busy core, the test took 15 s on average and 24 at worst before, and 12 and 17 after.

**What is left.** In both series, one run of the 32 called the lane slow for only two thirds of its blocks, where three quarters are asked. With 40 runs on 16 busy cores most do:
the sound lanes are then little faster than the slow one.
