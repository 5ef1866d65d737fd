// puts MASK [threads]: each rank that has a bit in MASK puts one word into the others' windows.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kWords = 40, kFirstWord = 100 };

static void exchange(MPI_Comm members) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(members, &rank);
  MPI_Comm_size(members, &ranks);
  long* memory = NULL;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_allocate(kWords * sizeof(long), sizeof(long), MPI_INFO_NULL, members, (void*)&memory,
                   &window);
  for (int at = 0; at < kWords; ++at) memory[at] = 0;
  const long word = kFirstWord + rank;
  MPI_Win_fence(0, window);
  for (int to = 0; to < ranks; ++to) MPI_Put(&word, 1, MPI_LONG, to, rank, 1, MPI_LONG, window);
  MPI_Win_fence(0, window);
  for (int at = 0; at < kWords; ++at) {
    const long expected = at < ranks ? kFirstWord + at : 0;
    if (memory[at] == expected) continue;
    printf("wrong: word %d of rank %d is %ld, not %ld\n", at, rank, memory[at], expected);
  }
  MPI_Win_free(&window);
}

int main(int argc, char** argv) {
  int level = 0;
  MPI_Init_thread(&argc, &argv, argc > 2 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED, &level);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int is_member = (strtoul(argv[1], NULL, 2) >> (unsigned)rank & 1U) != 0;
  MPI_Comm members = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, is_member ? 0 : MPI_UNDEFINED, rank, &members);
  if (is_member) exchange(members);
  MPI_Finalize();
}
