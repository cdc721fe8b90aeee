// mutating MIB WAY...: keeps changing that much memory in those ways, and checks every word of it.
//
// It prints its PID once the memory is full. Each line of input is a command: "exec" begins again in a new
// image, and any other checks all the memory and prints "ok", as the end of input does too. SIGUSR1 only
// prints that, and SIGINT then ends it.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "check.h"

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES = 1024, SIZE = PAGE * PAGES, THREADS = 2, MOST_REGIONS = 1024 };

// A page's version says what it holds. One that is untouched holds zeros, or what its file does.
enum { UNTOUCHED, ZEROED, FIRST_VERSION };

typedef struct {
  uint64_t* words;
  uint64_t versions[PAGES];
  int is_file;
  int protection;
} Region;

typedef struct {
  pthread_mutex_t lock;
  Region* regions;
  int count;
  uint64_t random, last_version, sum_of_versions;
} Owner;

typedef void Way(Owner*, Region*, int page);

static Owner owners[THREADS];
static char file_name[] = "mutating.XXXXXX";
// For steps that must not overlap: a child that shared an open file would pin us, and a gap could be taken.
static pthread_mutex_t alone = PTHREAD_MUTEX_INITIALIZER;
static Way* ways[16];
static int way_count, is_frantic;
static volatile int is_wanted_for_check;

static uint64_t next_random(Owner* owner) {
  owner->random = owner->random * 6364136223846793005ULL + 1442695040888963407ULL;
  return owner->random >> 33;
}

static uint64_t first_word(const Region* region, int page) {
  const uint64_t version = region->versions[page];
  if (version == UNTOUCHED && region->is_file) return page + 1;
  return version < FIRST_VERSION ? 0 : version * 0x9e3779b97f4a7c15ULL | 1;
}

static void fill(uint64_t* words, uint64_t first) {
  for (int i = 0; i < WORDS; ++i) words[i] = first * (i + 1);
}

static void check_page(const Region* region, int page) {
  const uint64_t first = first_word(region, page);
  for (int i = 0; i < WORDS; ++i) CHECK(region->words[page * WORDS + i] == first * (i + 1));
}

static void protect(Region* region, int protection) {
  if (region->protection != protection) CHECK(mprotect(region->words, SIZE, protection) == 0);
  region->protection = protection;
}

static void check_region(Region* region) {
  const int before = region->protection;
  if (before == PROT_NONE) protect(region, PROT_READ);
  for (int page = 0; page < PAGES; ++page) check_page(region, page);
  protect(region, before);
}

static void set_version(Owner* owner, Region* region, int page, uint64_t version) {
  owner->sum_of_versions += version - region->versions[page];
  region->versions[page] = version;
}

static void check_all_of(Owner* owner) {
  uint64_t sum = 0;
  for (Region* region = owner->regions; region < owner->regions + owner->count; ++region) {
    check_region(region);
    for (int page = 0; page < PAGES; ++page) sum += region->versions[page];
  }
  CHECK(sum == owner->sum_of_versions);
}

static void rewrite(Owner* owner, Region* region, int page, uint64_t version) {
  protect(region, PROT_READ | PROT_WRITE);
  check_page(region, page);
  set_version(owner, region, page, version);
  fill(region->words + page * WORDS, first_word(region, page));
}

static void store(Owner* owner, Region* region, int page) {
  rewrite(owner, region, page, owner->last_version += THREADS);
}

static void zero(Owner* owner, Region* region, int page) { rewrite(owner, region, page, ZEROED); }

static void store_by_kernel(Owner* owner, Region* region, int page) {
  uint64_t words[WORDS];
  int ends[2];
  protect(region, PROT_READ | PROT_WRITE);
  set_version(owner, region, page, owner->last_version += THREADS);
  fill(words, first_word(region, page));
  CHECK(pipe(ends) == 0 && write(ends[1], words, PAGE) == PAGE);
  CHECK(read(ends[0], region->words + page * WORDS, PAGE) == PAGE);
  CHECK(close(ends[0]) == 0 && close(ends[1]) == 0);
}

static void forget(Owner* owner, Region* region, int first, int count) {
  for (int page = first; page < first + count; ++page) set_version(owner, region, page, UNTOUCHED);
}

// Dropping a whole region may free its page tables too.
static void drop(Owner* owner, Region* region, int page) {
  const int is_whole = next_random(owner) % 256 == 0;
  const int first = is_whole ? 0 : page, count = is_whole ? PAGES : 1;
  CHECK(madvise(region->words + first * WORDS, (size_t)count * PAGE, MADV_DONTNEED) == 0);
  forget(owner, region, first, count);
  if (page % 2 == 0 && region->protection != PROT_NONE) check_page(region, page);
}

static void map(Region* region, int fixed) {
  pthread_mutex_lock(&alone);
  const int file = region->is_file ? open(file_name, O_RDONLY | O_CLOEXEC) : -1;
  const int flags = MAP_PRIVATE | (region->is_file ? 0 : MAP_ANONYMOUS) | fixed;
  region->protection = PROT_READ | PROT_WRITE;
  region->words = mmap(region->words, SIZE, region->protection, flags, file, 0);
  CHECK(region->words != MAP_FAILED);
  if (region->is_file) close(file);
  pthread_mutex_unlock(&alone);
}

static int is_seldom(int page) { return page % 64 == 0; }

static void map_anew(Owner* owner, Region* region, int page) {
  if (!is_seldom(page)) return;
  map(region, MAP_FIXED);
  forget(owner, region, 0, PAGES);
  for (int i = 0; i < PAGES; i += 1 + page / 256) store(owner, region, i);
}

static uint64_t* move_to(uint64_t* from, uint64_t* to) {
  CHECK(mremap(from, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
  return to;
}

// Two regions change places, so the list of mappings may look as it did.
static void swap(Owner* owner, Region* one, int page) {
  Region* other = owner->regions + next_random(owner) % owner->count;
  if (!is_seldom(page) || one == other) return;
  pthread_mutex_lock(&alone);
  uint64_t *first = one->words, *second = other->words;
  uint64_t* aside = move_to(first, mmap(NULL, SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  other->words = move_to(second, first);
  one->words = move_to(aside, second);
  pthread_mutex_unlock(&alone);
}

static void hide(Owner* owner, Region* region, int page) {
  store(owner, region, page);
  protect(region, page % 2 == 0 ? PROT_NONE : PROT_READ);
}

static void fork_and_check(Owner* owner, Region* region, int page) {
  if (!is_seldom(page)) return;
  int status = 0;
  pthread_mutex_lock(&alone);
  const pid_t child = fork();
  pthread_mutex_unlock(&alone);
  if (child == 0) {
    check_region(region);
    store(owner, region, page);
    _exit(0);
  }
  store(owner, region, page);
  while (waitpid(child, &status, 0) != child) CHECK(errno == EINTR);
  CHECK(status == 0);
}

static void* mutate(void* argument) {
  Owner* owner = argument;
  for (;;) {
    pthread_mutex_lock(&owner->lock);
    for (int i = 0; i < (is_frantic ? 256 : 1); ++i) {
      Region* region = owner->regions + next_random(owner) % owner->count;
      ways[next_random(owner) % way_count](owner, region, (int)(next_random(owner) % PAGES));
    }
    pthread_mutex_unlock(&owner->lock);
    if (!is_frantic || is_wanted_for_check) usleep(100);
  }
  return NULL;
}

static void make_file(void) {
  const int file = mkstemp(file_name);
  uint64_t words[WORDS];
  for (int page = 0; page < PAGES; ++page) {
    fill(words, page + 1);
    CHECK(write(file, words, PAGE) == PAGE);
  }
  close(file);
}

// Gives whether every fourth region is to map a file.
static int choose_ways(char** names) {
  static const struct {
    const char* name;
    Way* way;
  } known[] = {{"store", store},  {"zero", zero},   {"kernel", store_by_kernel}, {"drop", drop},
               {"map", map_anew}, {"mremap", swap}, {"mprotect", hide},          {"fork", fork_and_check}};
  int has_file = 0;
  for (; *names != NULL; ++names) {
    if (strcmp(*names, "file") == 0) has_file = 1;
    if (strcmp(*names, "frantic") == 0) is_frantic = 1;
    for (size_t i = 0; i < sizeof known / sizeof known[0]; ++i) {
      if (strcmp(*names, known[i].name) == 0) ways[way_count++] = known[i].way;
    }
  }
  if (has_file) make_file();
  return has_file;
}

static void say_ok(int signal) {
  CHECK(write(STDOUT_FILENO, "ok\n", 3) == 3);
  if (signal == SIGINT) _exit(0);
}

static void check_everything(void) {
  is_wanted_for_check = 1;
  for (Owner* owner = owners; owner < owners + THREADS; ++owner) {
    pthread_mutex_lock(&owner->lock);
    check_all_of(owner);
    pthread_mutex_unlock(&owner->lock);
  }
  is_wanted_for_check = 0;
  say_ok(0);
}

int main(int argc, char** argv) {
  CHECK(argc > 2);
  const int has_file = choose_ways(argv + 2), count = atoi(argv[1]) / (SIZE >> 20) / THREADS;
  CHECK(way_count > 0 && count > 0 && count <= MOST_REGIONS);
  for (int i = 0; i < THREADS; ++i) {
    Owner* owner = owners + i;
    *owner = (Owner){
        PTHREAD_MUTEX_INITIALIZER, calloc(count, sizeof(Region)), count, getpid() + i, FIRST_VERSION + i, 0};
    for (Region* region = owner->regions; region < owner->regions + count; ++region) {
      region->is_file = has_file && (region - owner->regions) % 4 == 0;
      map(region, 0);
      for (int page = 0; page < PAGES; ++page) store(owner, region, page);
    }
  }
  signal(SIGUSR1, say_ok);
  signal(SIGINT, say_ok);
  for (int i = 0; i < THREADS; ++i) {
    pthread_t thread;
    pthread_mutex_lock(&owners[i].lock);  // A thread's stack must not be put in a gap that `swap` has left.
    CHECK(pthread_create(&thread, NULL, mutate, owners + i) == 0);
  }
  for (int i = 0; i < THREADS; ++i) pthread_mutex_unlock(&owners[i].lock);
  announce(getpid());
  for (char line[16]; fgets(line, sizeof line, stdin) != NULL; check_everything()) {
    if (strcmp(line, "exec\n") != 0) continue;
    argv[argc - 1] = "again";  // In place of its last way.
    CHECK(execv(argv[0], argv) == 0);
  }
  check_everything();
  _exit(0);
}
