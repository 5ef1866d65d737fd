// least: every rank offers its number to rank 0's long, by MPI_MIN, or with an argument by MPI_SUM.
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long *word, ours = rank, old;
  MPI_Win window;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &word, &window);
  *word = 9;
  MPI_Win_fence(0, window);
  MPI_Fetch_and_op(&ours, &old, MPI_LONG, 0, 0, argc > 1 ? MPI_SUM : MPI_MIN, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
