// Each of two ranks puts one word into the other's window.
#include <mpi.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

enum { kPatienceSeconds = 3 };

static void give_up(int number) {
  static const char line[] = "wrong: MPI_Put has not returned\n";
  _exit(write(STDOUT_FILENO, line, sizeof line - 1) < 0 ? number : 1);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  static long memory;
  MPI_Aint start = 0;
  MPI_Win window;
  if (strcmp(argv[1], "dynamic") == 0) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_attach(window, &memory, sizeof memory);
    MPI_Get_address(&memory, &start);
  } else {
    MPI_Win_create(&memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  }
  MPI_Aint starts[2];
  MPI_Allgather(&start, 1, MPI_AINT, starts, 1, MPI_AINT, MPI_COMM_WORLD);

  const long word = 7;
  MPI_Win_fence(0, window);
  signal(SIGALRM, give_up);
  alarm(kPatienceSeconds);
  MPI_Put(&word, 1, MPI_LONG, 1 - rank, starts[1 - rank], 1, MPI_LONG, window);
  alarm(0);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  MPI_Finalize();
  return memory != word;
}
