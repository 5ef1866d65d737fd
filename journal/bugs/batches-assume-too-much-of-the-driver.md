# Batches of copies assumed more than CUDA's documents promise

**Status:** fixed.

**Found by** an independent model that tested the code against CUDA's headers.

**How it showed.** By reading. Under WSL, a batch that names pinned memory by the host's address breaks the context.
And without a flag, newer drivers may copy a batch by a kernel, which waits behind the application's and looks like a
hung device.

**Cause.** The copier never asked whether the device uses the host's addresses, and gave no flags.

**Fix.** It asks, and copies range by range where the answer is no. Every batch asks to overlap with compute. Neither
fault, and neither fix, has run on a real driver.

**Test.** `Batches.NoneGoesToADeviceThatHasOtherAddressesForPinnedMemory` in tests/memory. The stand-in refuses a
batch that lacks the flag.
