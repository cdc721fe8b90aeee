// What large_move.py runs.
//   ballast hold MIB RATE    holds that much random memory, and rewrites RATE MiB of it a second, at random
//   ballast receive MIB      prints a TCP port, and takes that much from it into fresh memory
//   ballast send MIB HOST PORT    sends that much, and prints the seconds until all of it has arrived
#include <netdb.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { WORDS_IN_PAGE = 512, PAGES_IN_MIB = 256 };

static void require(int is_so, const char* what) {
  if (is_so) return;
  perror(what);
  exit(1);
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static uint64_t next_random(void) {
  static uint64_t state = 1;
  state = state * 6364136223846793005ULL + 1442695040888963407ULL;
  return state ^ state >> 32;
}

static void fill(uint64_t* words, size_t count) {
  const uint64_t first = next_random();
  for (size_t i = 0; i < count; ++i) words[i] = first * (2 * i + 1);
}

// A program that has been held up does not make up for it.
static void hold(uint64_t* words, size_t pages, double mib_a_second) {
  const double pages_a_tick = mib_a_second * PAGES_IN_MIB / 1000;
  puts("ready");
  fflush(stdout);
  for (double owed = 0;;) {
    const double began = now();
    for (owed += pages_a_tick; owed >= 1; --owed)
      fill(words + next_random() % pages * WORDS_IN_PAGE, WORDS_IN_PAGE);
    const double left = began + 1e-3 - now();
    if (left > 0) usleep((useconds_t)(left * 1e6));
  }
}

static void receive(char* bytes, size_t size) {
  struct sockaddr_in address = {.sin_family = AF_INET};
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  require(listen(listener, 1) == 0 && getsockname(listener, (struct sockaddr*)&address, &length) == 0,
          "listen");
  printf("%d\n", ntohs(address.sin_port));
  fflush(stdout);
  const int peer = accept(listener, NULL, NULL);
  require(recv(peer, bytes, 1, 0) == 1, "recv");
  for (size_t done = 1; done < size;) {
    const ssize_t count = recv(peer, bytes + done, size - done, 0);
    require(count > 0, "recv");
    done += count;
  }
  require(send(peer, "", 1, 0) == 1, "send");
}

static void send_to(char* bytes, size_t size, const char* host, const char* port) {
  const struct addrinfo wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  struct addrinfo* found = NULL;
  require(getaddrinfo(host, port, &wanted, &found) == 0, host);
  const double began = now();
  const int peer = socket(AF_INET, SOCK_STREAM, 0);
  require(connect(peer, found->ai_addr, found->ai_addrlen) == 0, host);
  for (size_t done = 0; done < size;) {
    const ssize_t count = send(peer, bytes + done, size - done, 0);
    require(count > 0, "send");
    done += count;
  }
  require(recv(peer, bytes, 1, 0) == 1, "recv");
  printf("%f\n", now() - began);
}

int main(int argc, char** argv) {
  require(argc >= 3, "usage");
  const size_t pages = strtoul(argv[2], NULL, 10) * PAGES_IN_MIB, size = pages * WORDS_IN_PAGE * 8;
  void* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "mmap");
  if (strcmp(argv[1], "receive") == 0) {
    receive(memory, size);
    return 0;
  }
  fill(memory, size / 8);
  if (argc == 4) hold(memory, pages, strtod(argv[3], NULL));
  if (argc == 5) send_to(memory, size, argv[3], argv[4]);
  return 0;
}
