#include <isa-l/crc.h>
#include <xxhash.h>
#include <xxh_x86dispatch.h>
#include <sys/mman.h>
#include <chrono>
#include <cstdio>
#include <cstring>
extern "C" { unsigned long o2(const void*,size_t), o3(const void*,size_t), pf1(const void*,size_t), pf2(const void*,size_t), pf4(const void*,size_t), nopf(const void*,size_t), un(const void*,size_t), v512(const void*,size_t); }
int main(){ auto*m=(unsigned char*)mmap(0,1<<30,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0); madvise(m,1<<30,MADV_HUGEPAGE); memset(m,1,1<<30); volatile unsigned long sink;
 auto t=[&](const char*n,auto f){ printf("%-7s",n); size_t c=24576; for(size_t off:{0,16}) for(size_t span:{c,10*c,40000*c}){ auto a=std::chrono::steady_clock::now(); size_t tot=80000*c; for(size_t i=0;i<tot;i+=c) sink=f(&m[off+i%span],c); double s=std::chrono::duration<double>(std::chrono::steady_clock::now()-a).count(); printf(" %5.1f",tot/s/1e9);} puts("");};
 t("lib",[](auto p,size_t n){return XXH3_64bits(p,n);});
 t("crc32c",[](auto p,size_t n){return crc32_iscsi(p,n,0);});
 t("o2",o2);t("o3",o3);t("unroll",un);t("nopf",nopf);t("pf1k",pf1);t("pf2k",pf2);t("pf4k",pf4); if(__builtin_cpu_supports("avx512f")) t("v512",v512);
 static char d[65536];
 t("memcpy",[](auto p,size_t n){memcpy(d,p,n); asm volatile("":::"memory"); return 0;});
}
