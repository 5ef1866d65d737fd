// units UNIT: rank 0 has a table of longs, and every rank puts its own entry there, in each of ten
// windows. The other ranks expose nothing, and give UNIT as their disp_unit.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, ranks;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  for (int round = 0; round < 10; ++round) {
    long* table;
    MPI_Win window;
    const MPI_Aint size = rank == 0 ? 16 * sizeof(long) : 0;
    MPI_Win_allocate(size, rank == 0 ? sizeof(long) : atoi(argv[1]), MPI_INFO_NULL, MPI_COMM_WORLD,
                     &table, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (rank == 0) memset(table, 0, size);
    const long word = 100 + rank;
    MPI_Win_fence(0, window);
    const int status = MPI_Put(&word, 1, MPI_LONG, 0, 4 + rank, 1, MPI_LONG, window);
    MPI_Win_fence(0, window);
    if (status != MPI_SUCCESS) printf("refused in window %d\n", round);
    for (int at = 0; rank == 0 && status == MPI_SUCCESS && at < 16; ++at) {
      if (table[at] != (at >= 4 && at < 4 + ranks ? 96 + at : 0))
        printf("wrong: window %d, entry %d is %ld\n", round, at, table[at]);
    }
    MPI_Win_free(&window);
  }
  MPI_Finalize();
}
