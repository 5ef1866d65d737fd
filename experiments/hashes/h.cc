#define XXH_INLINE_ALL
#include <xxhash.h>
extern "C" unsigned long NAME(const void*p,size_t n){return XXH3_64bits(p,n);}
