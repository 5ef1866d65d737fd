// puts MASK [threads]: each rank that has a bit in MASK puts one word into the others' windows.
// puts spawn N: the job spawns N more ranks, and all do so. With `connect`, it disconnects from
// them first, and they meet again at a port.
// puts join N COUNT: it is launch N of so many. The first accepts the others in turn, and all do
// so.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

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

static void meet_again(MPI_Comm* others, int is_child) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char port[MPI_MAX_PORT_NAME] = "";
  const int has_port = !is_child && rank == 0;
  if (has_port) MPI_Open_port(MPI_INFO_NULL, port);
  const int parents_root = has_port ? MPI_ROOT : MPI_PROC_NULL;
  MPI_Bcast(port, sizeof port, MPI_CHAR, is_child ? 0 : parents_root, *others);
  MPI_Comm_disconnect(others);
  (is_child ? MPI_Comm_connect : MPI_Comm_accept)(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, others);
}

static void grow(char** argv) {
  MPI_Comm others = MPI_COMM_NULL;
  MPI_Comm_get_parent(&others);
  const int is_child = others != MPI_COMM_NULL;
  if (!is_child) {
    MPI_Comm_spawn(argv[0], argv + 1, (int)strtol(argv[2], NULL, 0), MPI_INFO_NULL, 0,
                   MPI_COMM_WORLD, &others, MPI_ERRCODES_IGNORE);
  }
  if (strcmp(argv[1], "connect") == 0) meet_again(&others, is_child);
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Intercomm_merge(others, is_child, &all);
  exchange(all);
  MPI_Comm_free(&all);
  MPI_Comm_disconnect(&others);
}

static void join(int launch, int launches) {
  enum { kMostLaunches = 4, kNapUs = 10000 };
  MPI_Comm others[kMostLaunches];
  MPI_Comm merged[kMostLaunches];
  MPI_Comm all = MPI_COMM_WORLD;
  int count = 0;
  for (int next = launch > 0 ? launch : 1; next < launches; ++next, ++count) {
    char port[MPI_MAX_PORT_NAME] = "";
    const char file[] = {(char)('0' + next), '\0'};
    int rank = 0;
    MPI_Comm_rank(all, &rank);
    if (next == launch) {
      while (readlink(file, port, sizeof port - 1) < 0) usleep(kNapUs);
      MPI_Comm_connect(port, MPI_INFO_NULL, 0, all, &others[count]);
    } else {
      if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port);
      if (rank == 0 && symlink(port, file) != 0) abort();
      MPI_Comm_accept(port, MPI_INFO_NULL, 0, all, &others[count]);
      if (rank == 0) unlink(file);
    }
    MPI_Intercomm_merge(others[count], next == launch, &merged[count]);
    all = merged[count];
  }
  exchange(all);
  while (count-- > 0) {
    MPI_Comm_free(&merged[count]);
    MPI_Comm_disconnect(&others[count]);
  }
}

int main(int argc, char** argv) {
  const int has_threads = argc > 2 && strcmp(argv[2], "threads") == 0;
  int level = 0;
  MPI_Init_thread(&argc, &argv, has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED, &level);
  if (argc > 3) {
    join((int)strtol(argv[2], NULL, 0), (int)strtol(argv[3], NULL, 0));
    return MPI_Finalize();
  }
  if (argc > 2 && !has_threads) {
    grow(argv);
    return MPI_Finalize();
  }
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int is_member = (strtoul(argv[1], NULL, 2) >> (unsigned)rank & 1U) != 0;
  MPI_Comm members = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, is_member ? 0 : MPI_UNDEFINED, rank, &members);
  if (is_member) exchange(members);
  MPI_Finalize();
}
