// An ordinary MPI program: rounds of one-sided operations whose answers are known.
//
// usage: windows DIRECTORY
// It prints "ready" and goes on until DIRECTORY/stop exists. Then it prints the number of
// rounds, and stays until DIRECTORY/exit does. A wrong answer aborts it.
#define _POSIX_C_SOURCE 200809L
#include <mpi.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { kBlockWords = 1 << 16, kTickets = 8, kMostRanks = 16 };

// On one machine Open MPI would reach an allocated window through shared memory, so it is given
// this.
static struct Exposed {
  int64_t tickets;
  int64_t swapped;
  int64_t locked;
  int32_t narrow;
  int64_t block[kBlockWords];
} exposed;
#define AT(member) ((MPI_Aint)offsetof(struct Exposed, member))

static MPI_Win window;
static int rank;
static int ranks;

static void expect(const char* what, int64_t found, int64_t expected) {
  if (found == expected) return;
  fprintf(stderr, "rank %d: %s is %lld, not %lld\n", rank, what, (long long)found,
          (long long)expected);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static int64_t word_of(int64_t round, int writer, int index) {
  return (round * kMostRanks + writer) * kBlockWords + index;
}

// Each rank puts a block to the next, and gets the one that the next has put.
static void pass_blocks(int64_t round) {
  static int64_t block[kBlockWords];
  const int next = (rank + 1) % ranks;
  for (int i = 0; i < kBlockWords; ++i) block[i] = word_of(round, rank, i);
  MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
  MPI_Put(block, kBlockWords, MPI_INT64_T, next, AT(block), kBlockWords, MPI_INT64_T, window);
  MPI_Win_fence(0, window);
  MPI_Get(block, kBlockWords, MPI_INT64_T, (next + 1) % ranks, AT(block), kBlockWords, MPI_INT64_T,
          window);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  for (int i = 0; i < kBlockWords; ++i) {
    expect("a word put", exposed.block[i], word_of(round, (rank + ranks - 1) % ranks, i));
    expect("a word got", block[i], word_of(round, next, i));
  }
}

// All but `owner` draw from its counter. Together they must hold each new ticket once.
static void draw_tickets(int owner, int64_t turn) {
  const int64_t one = 1;
  const int32_t narrow_one = 1;
  const int count = (ranks - 1) * kTickets;
  int held[kMostRanks * kTickets] = {0};
  MPI_Win_lock(MPI_LOCK_SHARED, owner, 0, window);
  for (int i = 0; rank != owner && i < kTickets; ++i) {
    int64_t ticket = -1;
    int32_t narrow_ticket = -1;
    MPI_Fetch_and_op(&one, &ticket, MPI_INT64_T, owner, AT(tickets), MPI_SUM, window);
    MPI_Fetch_and_op(&narrow_one, &narrow_ticket, MPI_INT32_T, owner, AT(narrow), MPI_SUM, window);
    MPI_Win_flush(owner, window);
    expect("a ticket's turn", ticket / count, turn);
    expect("a narrow ticket's turn", narrow_ticket / count, turn);
    ++held[ticket % count];
  }
  MPI_Win_unlock(owner, window);
  MPI_Allreduce(MPI_IN_PLACE, held, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  for (int i = 0; i < count; ++i) expect("the number of a ticket's holders", held[i], 1);
}

static void add_one_by_swapping(int owner) {
  MPI_Win_lock(MPI_LOCK_SHARED, owner, 0, window);
  for (int64_t guess = -1, found = 0; found != guess;) {
    guess = found;
    const int64_t wanted = guess + 1;
    MPI_Compare_and_swap(&wanted, &guess, &found, MPI_INT64_T, owner, AT(swapped), window);
    MPI_Win_flush(owner, window);
  }
  MPI_Win_unlock(owner, window);
}

static void add_one_under_lock(int owner) {
  int64_t value = -1;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, window);
  MPI_Get(&value, 1, MPI_INT64_T, owner, AT(locked), 1, MPI_INT64_T, window);
  MPI_Win_flush(owner, window);
  ++value;
  MPI_Put(&value, 1, MPI_INT64_T, owner, AT(locked), 1, MPI_INT64_T, window);
  MPI_Win_unlock(owner, window);
}

static void play(int64_t round) {
  const int owner = (int)(round % ranks);
  const int64_t turn = round / ranks;
  pass_blocks(round);
  draw_tickets(owner, turn);
  if (rank != owner) {
    add_one_by_swapping(owner);
    add_one_under_lock(owner);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != owner) return;
  const int64_t adds = (turn + 1) * (ranks - 1);
  MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window);
  expect("the counter of tickets", exposed.tickets, adds * kTickets);
  expect("the narrow counter", exposed.narrow, adds * kTickets);
  expect("the swapped word", exposed.swapped, adds);
  expect("the locked word", exposed.locked, adds);
  MPI_Win_unlock(rank, window);
}

static int exists(const char* file) {
  int found = access(file, F_OK) == 0;
  MPI_Bcast(&found, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return found;
}

int main(int argc, char** argv) {
  if (argc != 2 || chdir(argv[1]) != 0) return 2;
  alarm(150);  // In case whoever was to stop it has gone.
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  expect("that the ranks are few enough", ranks <= kMostRanks, 1);
  MPI_Win_create(&exposed, sizeof exposed, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == 0) puts("ready");

  int64_t rounds = 0;
  while (!exists("stop")) play(rounds++);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%lld\n", (long long)rounds);
  while (!exists("exit")) nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);

  MPI_Win_free(&window);
  MPI_Finalize();
  return 0;
}
