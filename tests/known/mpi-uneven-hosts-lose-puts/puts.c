// Each rank puts one word into every rank's window.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int words = atoi(argv[2]);
  long* memory = NULL;
  MPI_Win window;
  if (strcmp(argv[1], "allocate") == 0) {
    MPI_Win_allocate(words * 8L, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  } else {
    memory = malloc(words * 8L);
    MPI_Win_create(memory, words * 8L, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  }
  memset(memory, 0, words * 8L);
  const long word = 100 + rank;
  MPI_Win_fence(0, window);
  for (int to = 0; to < ranks; ++to) MPI_Put(&word, 1, MPI_LONG, to, rank, 1, MPI_LONG, window);
  MPI_Win_fence(0, window);
  for (int at = 0; at < words; ++at) {
    const long expected = at < ranks ? 100 + at : 0;
    if (memory[at] == expected) continue;
    printf("wrong: word %d of rank %d is %ld, not %ld\n", at, rank, memory[at], expected);
  }
  fflush(stdout);
  MPI_Win_free(&window);
  MPI_Finalize();
}
