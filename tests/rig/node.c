// One Stile node, through <stile.h> alone. It serves a region, runs flows of endpoints on command,
// and records each step.
//
//     node NAME INCARNATION LANES [io_threads=N] [max_connections=N] [descriptors=N] [key=N]
//
// Regions and logs are mapped files in the working directory, so an origin sees its target's memory
// without asking Stile. Commands, one a line, each answered by a line:
//     flow NAME KIND PEER ADDRESS ENDPOINTS DEPTH BYTES REST_MS   (REST_MS -1: one step for each
//     "go") go NAME | inject ACTION LANE MICROSECONDS DIRECTION AFTER_BYTES | counters | stop
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <stile.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

typedef uint8_t u8;
typedef uint32_t u32;
typedef uint64_t u64;
#define MS 1000000ull
#define PAGE 4096ull
#define POOL \
  (9ull << 20)  // Constant bytes, after the first page of every region. Blocks and gets are
                // stretches of them.
#define MEMORY (1ull << 39)
#define MUST(call)                                         \
  do {                                                     \
    if (call) {                                            \
      fprintf(stderr, #call ": %s\n", stile_last_error()); \
      exit(3);                                             \
    }                                                      \
  } while (0)
#define LOAD(p) __atomic_load_n(p, __ATOMIC_ACQUIRE)

enum {
  ADD = 1,
  BLOCK,
  BATCH,
  GET,
  RESET
};  // A block or a batch is puts, a fence and a fetch-add of 1.
typedef struct {
  u64 t0, t1, done, area, k, value, seen;
  u32 endpoint, incarnation, status, wrong, early, looks, outcomes, kind;
} Record;
typedef struct {
  u64 key, next_area;
} Header;
typedef struct {
  stile_endpoint* it;
  u8 *memory, *into;
  u64 area, issued, done, wake, went, tags[64];
  u32 incarnation;
  bool failed, resetting;
} End;
typedef struct {
  char name[64], peer[64], address[512];
  int kind, count, rest_ms;
  u64 depth, bytes, goes, logged, open;
  u32 incarnation;
  u8* memory;
  Record* log;
  End* ends;
  stile_queue* queue;
  pthread_t thread;
} Flow;

static stile_node* node;
static const u8* pool;
static char me[64];
static int stopping, stories;

static u64 now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000ull + t.tv_nsec;
}
static void* map(const char* name, u64 bytes) {  // Null if there is no descriptor for it.
  int fd = open(name, O_RDWR | O_CREAT, 0600);
  if (fd < 0) return NULL;
  void* at = ftruncate(fd, bytes)
                 ? MAP_FAILED
                 : mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, fd, 0);
  if (at == MAP_FAILED) perror(name), exit(3);
  return close(fd), at;
}
static u64 source(End* e, u64 k) {
  return (k * 4104 + e->area / PAGE * 8) % (1 << 20);
}
static u64 slot_bytes(Flow* f) {
  return (f->bytes + PAGE - 1) / PAGE * PAGE;
}
static u64 slot(Flow* f, End* e, u64 k) {
  return e->area + PAGE + k % f->depth * slot_bytes(f);
}
static u32 wrong_pages(const u8* at, const u8* wanted,
                       u64 bytes) {  // By the first and last 16 bytes of each.
  u32 n = 0;
  for (u64 i = 0; i < bytes; i += PAGE) {
    u64 last = (i + PAGE < bytes ? i + PAGE : bytes) - 16;
    n += memcmp(at + i, wanted + i, 16) || memcmp(at + last, wanted + last, 16);
  }
  return n;
}

static void fresh_area(Flow* f, End* e) {  // A fresh area, in whichever process is the peer now.
  char name[160], link[32] = "";
  sprintf(name, "now.%s", f->peer);
  if (readlink(name, link, sizeof link - 1) > 0 && (u32)atoi(link) != f->incarnation) {
    sprintf(name, "mem.%s.%s", f->peer, link);
    u8* memory = map(name, MEMORY);
    if (memory) f->memory = memory, f->incarnation = atoi(link);
  }
  e->memory = f->memory, e->incarnation = f->incarnation, e->issued = e->done = 0;
  e->area = __atomic_fetch_add(&((Header*)e->memory)->next_area, PAGE + f->depth * slot_bytes(f),
                               __ATOMIC_SEQ_CST);
}

static void issue(Flow* f, End* e, int kind) {
  u64 tag = f->logged++, k = e->issued, key = ((Header*)e->memory)->key, from = source(e, k),
      to = slot(f, e, k);
  Record* r = &f->log[tag];
  *r = (Record){.t0 = now(),
                .area = e->area,
                .k = k,
                .endpoint = e - f->ends,
                .incarnation = e->incarnation,
                .kind = kind};
  stile_status status = 0;
  if (kind == RESET) status = stile_endpoint_reset(e->it, tag), e->resetting = true;
  if (kind == GET)
    status = stile_get(e->it, e->into + k % f->depth * f->bytes, f->bytes,
                       (stile_remote){key, PAGE + from}, tag);
  for (u64 at = 0; kind == BLOCK && at < f->bytes && !status; at += 65536)
    status = stile_put(e->it, pool + from + at, f->bytes - at < 65536 ? f->bytes - at : 65536,
                       (stile_remote){key, to + at}, STILE_NO_TAG);
  if (kind == BATCH) {
    stile_piece* pieces = malloc(f->bytes / 16 * sizeof *pieces);
    for (u64 i = 0; i < f->bytes / 16; i++)
      pieces[i] = (stile_piece){pool + from + 16 * i, 16, {key, to + 16 * i}};
    status = stile_put_batch(e->it, pieces, f->bytes / 16, STILE_NO_TAG), free(pieces);
  }
  if (kind <= BATCH && !status)
    stile_fence(e->it), status = stile_fetch_add(e->it, (stile_remote){key, e->area}, 1, tag);
  r->t1 = now();
  if (status)
    r->status = status, r->done = r->t1, e->failed = true;  // Refused, and so with no outcome.
  else if (f->open++, kind != RESET)
    e->tags[e->issued++ % f->depth] = tag;
}

static void complete(Flow* f, stile_completion c, u64 t) {
  Record* r = &f->log[c.tag];
  End* e = &f->ends[r->endpoint];
  r->done = t, r->status = c.status, r->value = c.value,
  r->seen = stile_read_counter((u64*)(e->memory + e->area)), r->outcomes++, f->open--;
  if (c.status && (!e->failed || r->kind == RESET) && stile_endpoint_error(e->it))
    dprintf(stories, "%lu %s\n", t, stile_last_error());
  if (r->kind == RESET) {
    e->resetting = false, e->failed = c.status;
    if (c.status) return;
    madvise(e->memory + e->area + PAGE, f->depth * slot_bytes(f),
            MADV_REMOVE);  // Whatever lands there later stays.
    return fresh_area(f, e);
  }
  r->early |= (r->k != e->done++) << 1, e->failed |= c.status != 0,
      e->wake = t + (f->rest_ms > 0 ? f->rest_ms * MS : 0);
  if (c.status || r->kind == ADD) return;
  u8* at = r->kind == GET ? e->into + r->k % f->depth * f->bytes : e->memory + slot(f, e, r->k);
  r->wrong = wrong_pages(at, pool + source(e, r->k), f->bytes);
}

static void look(
    Flow* f,
    End* e) {  // A counter that shows a block, ahead of its completion: the block must be there.
  u64 counter = stile_read_counter((u64*)(e->memory + e->area));
  if ((f->kind != BLOCK && f->kind != BATCH) || counter <= e->done || counter > e->issued) return;
  Record* r = &f->log[e->tags[(counter - 1) % f->depth]];
  if (!r->looks++)
    r->early |= wrong_pages(e->memory + slot(f, e, r->k), pool + source(e, r->k), f->bytes) > 0;
}

static void* run(void* arg) {
  Flow* f = arg;
  for (u64 turn = 0; !LOAD(&stopping) || f->open;) {
    u64 t = now(), goes = LOAD(&f->goes);
    for (End* e = f->ends; e < f->ends + f->count && !LOAD(&stopping); e++) {
      if (e->failed && e->issued == e->done && !e->resetting) issue(f, e, RESET);
      while (!e->failed && e->issued - e->done < f->depth &&
             (f->rest_ms < 0 ? e->went < goes : t >= e->wake))
        issue(f, e, f->kind), e->went++;
    }
    for (int i = 0; i < 16 && i < f->count; i++) look(f, &f->ends[turn++ % f->count]);
    stile_completion got[1024];
    u64 nap = f->count > 1 || f->rest_ms < 0 ? MS
              : f->open ? (f->ends->failed || f->kind == ADD || f->kind == GET ||
                                   t > f->ends->wake + 5 * MS
                               ? 20 * MS
                               : MS)
                        : 20 * MS;
    size_t n = stile_queue_wait(
        f->queue, got, 1024, nap);  // A fleet of flows that all polled would be its own overload.
    t = now();
    for (size_t i = 0; i < n; i++) complete(f, got[i], t);
  }
  return NULL;
}

int main(int argc, char** argv) {
  char text[1024], word[2][160];
  stile_config* config;
  stile_cluster_key key = {{1, 2, 3}};
  stile_lane_config lanes[16];
  struct rlimit limit;
  size_t count = 0;
  sprintf(me, "%s.%s", argv[1], argv[2]), sprintf(text, "mem.%s", me);
  u8* mine = map(text, MEMORY);
  pool = mine + PAGE, stories = open("stories", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (u64 i = 0, x = 88172645463325252ull; i < POOL / 8; i++)
    x ^= x << 13, x ^= x >> 7, x ^= x << 17, ((u64*)pool)[i] = x;
  for (char* lane = strtok(argv[3], ","); lane; lane = strtok(NULL, ","))
    lanes[count++] = (stile_lane_config){lane + (*lane == '+'), NULL, *lane == '+'};
  MUST(stile_config_new(&config));
  MUST(stile_config_set_lanes(config, lanes, count));
  getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = limit.rlim_max;
  for (int i = 4, n; i < argc; i++) {
    if (sscanf(argv[i], "io_threads=%d", &n)) MUST(stile_config_set_io_threads(config, n));
    if (sscanf(argv[i], "max_connections=%d", &n))
      MUST(stile_config_set_max_connections(config, n));
    if (sscanf(argv[i], "descriptors=%d", &n)) limit.rlim_cur = limit.rlim_max = n;
    if (sscanf(argv[i], "key=%d", &n)) key.bytes[1] = n;
  }
  MUST(stile_config_set_key(config, &key));
  setrlimit(RLIMIT_NOFILE, &limit);
  MUST(stile_node_start(config, &node));
  stile_region* region;
  MUST(stile_node_register_at(node, mine + PAGE, MEMORY - PAGE, STILE_RIGHTS_ALL, NULL, PAGE,
                              &region));
  *(Header*)mine = (Header){stile_region_handle(region).key, PAGE + POOL};
  static Flow flows[256];
  Flow* end = flows;
  for (puts("ready"); !fflush(stdout) && fgets(text, sizeof text, stdin); puts("")) {
    stile_fault fault = {0};
    Flow* f = end;
    if (sscanf(text, "flow %s %s %s %s %d %lu %lu %d", f->name, word[0], f->peer, f->address,
               &f->count, &f->depth, &f->bytes, &f->rest_ms) == 8) {
      f->kind = !strcmp(word[0], "add")     ? ADD
                : !strcmp(word[0], "block") ? BLOCK
                : !strcmp(word[0], "batch") ? BATCH
                                            : GET;
      sprintf(word[1], "log.%s.%s", me, f->name), f->log = map(word[1], sizeof(Record) << 25),
                                                  f->ends = calloc(f->count, sizeof(End)), end++;
      MUST(!f->log || stile_queue_new(NULL, &f->queue));
      for (End* e = f->ends; e < f->ends + f->count; e++) {
        MUST(stile_node_connect(node, f->address, f->queue, &e->it));
        if (f->kind == GET) e->into = memset(malloc(f->depth * f->bytes), 1, f->depth * f->bytes);
        fresh_area(f, e),
            e->wake = f->rest_ms > 0 ? now() + (e - f->ends) * MS * f->rest_ms / f->count : 0;
      }
      pthread_create(&f->thread, NULL, run, f);
    } else if (sscanf(text, "go %s", word[0]) == 1) {
      for (f = flows; f < end; f++)
        __atomic_fetch_add(&f->goes, !strcmp(f->name, word[0]), __ATOMIC_SEQ_CST);
    } else if (sscanf(text, "inject %d %d %ld %d %lu", &fault.action, &fault.lane,
                      &fault.duration_us, &fault.direction, &fault.after_bytes) == 5) {
      MUST(stile_node_inject(node, &fault));
    } else if (!strcmp(text, "counters\n")) {
      stile_snapshot* all;
      MUST(stile_node_snapshot(node, &all));
      for (size_t i = 0; i < all->counter_count; i++)
        printf("%s=%lu ", all->counters[i].name, all->counters[i].value);
      printf("threads=%u", all->io_threads_started), stile_snapshot_free(all);
    } else if (!strcmp(text, "stop\n")) {
      __atomic_store_n(&stopping, 1, __ATOMIC_SEQ_CST);
      for (f = flows; f < end; f++) pthread_join(f->thread, NULL);
    }
  }
  _exit(0);
}
