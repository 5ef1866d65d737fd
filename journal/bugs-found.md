# Bugs found, and how

## A large put that overran its region was written in part

Each 64 KiB piece was checked against the bounds alone, so the pieces that fitted were written before
the last one was rejected. Bad input must change no memory. Pieces now carry the length of the rest of
their put. Found by `node.Rejected.*/LargePutOneByteTooLong`.
