cd x; c(){ n=$1; shift; g++ -c h.cc -DNAME=$n -o $n.o "$@"; }
c o2 -O2 -mavx2; c o3 -O3 -mavx2; c un -O3 -mavx2 -funroll-loops; c nopf -O3 -mavx2 -DXXH_NO_PREFETCH; for k in 1 2 4; do c pf$k -O3 -mavx2 -funroll-loops -DXXH_PREFETCH_DIST=$((k*1024)); done; c v512 -O3 -mavx512f -DXXH_PREFETCH_DIST=2048
g++ -O2 -std=c++20 m.cc *.o -lisal -lxxhash -o m
