// A correct program that Open MPI 4.1.4 aborts over this provider: it replaces an MPI_2INT that
// lies at its natural alignment of 4. See journal/bugs/fabric-mpi-2int-accumulate-aborts.md.
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static _Alignas(8) int exposed[4];
  int rank = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  const int at = atoi(argv[1]);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int other = 1 - rank;
  const int pair[2] = {100 + rank, rank};
  MPI_Win_create(exposed, sizeof exposed, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Accumulate(pair, 1, MPI_2INT, other, at, 1, MPI_2INT, MPI_REPLACE, window);
  MPI_Win_fence(0, window);
  const int right = exposed[at] == 100 + other && exposed[at + 1] == other;
  MPI_Win_free(&window);
  MPI_Finalize();
  return right ? 0 : 3;
}
