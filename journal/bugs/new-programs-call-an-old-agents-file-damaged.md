# Upgraded programs called the sound file of an agent of 0.4.0 damaged

**Status:** fixed. It was caused by [a fix](damaged-inbox-header-skips-blocks-in-silence.md), and was never released.

**Found by** an independent model that tested that fix.

**How it showed.** Four new programs received from an agent of 0.4.0, and got `invalid_argument` about twelve times a second. A new agent also refused that agent's file if a taker had died between its two swaps.

**Cause.** A taker's number was believed only up to the header's count of programs, which 0.4.0 leaves at zero.

**Fix.** A word in the header says whether the agent keeps that count. If it does not, any taker is believed, as in 0.4.0.

**Test.** `ReleasedFile.OpensWholeIfATakerHasNotCountedItsBlockYet`, which fails without the fix on both files of 0.4.0.
