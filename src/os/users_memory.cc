#include "os/users_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

namespace vproc::os {
namespace {

constexpr std::size_t words_each = 1 << 20;  // A page costs memory only once it is used.

}  // namespace

int UsersMemory::fork_for(std::uint32_t user, SharedWords& words) {
  SharedWords& own = by_user_[user];
  if (own.empty()) {
    void* start = mmap(nullptr, words_each * sizeof own[0], PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start != MAP_FAILED) own = {static_cast<SharedWords::pointer>(start), words_each};
  }
  words = madvise(own.data(), own.size_bytes(), MADV_DOFORK) == 0 ? own : SharedWords();
  const int child = fork();
  const int error = errno;
  if (madvise(own.data(), own.size_bytes(), MADV_DONTFORK) != 0 && child != 0) {
    munmap(own.data(), own.size_bytes());
    own = {};
  }
  errno = error;
  return child;
}

}  // namespace vproc::os
