#include "native/process/will.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <cstring>
#include <map>

#include "base/ids.h"
#include "base/wire.h"

namespace vproc::native {
namespace {

using Owners = std::set<std::uint32_t>;
using Will = std::map<Testator::File, Owners>;

constexpr std::size_t most_files = 64;  // Of one program, whose unmappings are not seen.
constexpr std::size_t piece_size = 1 << 20;

os::Fd& will_file() {
  static os::Fd file;
  return file;
}

std::set<const Testator*>& testators() {
  static std::set<const Testator*> all;
  return all;
}

// By glibc's layout. Its second copy of the ID is missing in the middle of a call, and while the mutex is
// inconsistent.
bool is_robust_mutex_of(const pthread_mutex_t& mutex, const Owners& owners) {
  constexpr int robust_and_shared = 0x90, type_and_options = 0x323;
  const auto& fields = mutex.__data;
  const int owner = fields.__lock & FUTEX_TID_MASK;
  return (fields.__kind & ~type_and_options) == robust_and_shared && owners.contains(owner) &&
         (fields.__owner == owner || fields.__owner == 0 || fields.__owner == INT_MAX);
}

// As the kernel's handle_futex_death.
void abandon(const os::Fd& read_only, off_t offset, const Owners& owners) {
  const os::Fd file(open(("/proc/self/fd/" + std::to_string(read_only.get())).c_str(), O_RDWR | O_CLOEXEC));
  const off_t page_size = getpagesize();
  void* page =
      mmap(nullptr, page_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), offset - offset % page_size);
  if (page == MAP_FAILED) return;
  std::uint32_t& word = static_cast<std::uint32_t*>(page)[offset % page_size / sizeof word];
  const std::atomic_ref lock(word);
  for (std::uint32_t seen = lock; owners.contains(seen & FUTEX_TID_MASK);) {
    if (lock.compare_exchange_strong(seen, (seen & FUTEX_WAITERS) | FUTEX_OWNER_DIED)) break;
  }
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
  munmap(page, page_size);
}

void search(const Testator::File& name, const Owners& owners) {
  const os::Fd file(open(name.first.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_ino != name.second) return;
  pthread_mutex_t mutex;
  std::string piece(piece_size + sizeof mutex - 1, '\0');
  for (off_t start = 0; (start = lseek(file.get(), start, SEEK_DATA)) >= 0; start += piece_size) {
    const ssize_t size = pread(file.get(), piece.data(), piece.size(), start);
    for (off_t at = 0; at + off_t{sizeof mutex} <= size; at += alignof(pthread_mutex_t)) {
      std::memcpy(&mutex, &piece[at], sizeof mutex);
      if (is_robust_mutex_of(mutex, owners)) abandon(file, start + at, owners);
    }
  }
}

}  // namespace

void keep_will_in(os::Fd file) { will_file() = std::move(file); }

void execute_will(os::Fd file) {
  std::string bytes(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0), '\0');
  if (pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return;
  Reader in(bytes);
  Will will = in.take<Will>();
  if (!in.ok()) return;
  // A moved thread keeps an ID that this machine may have given to another.
  const auto is_in_use = [](std::uint32_t id) {
    return !is_cluster_pid(id) && (kill(static_cast<pid_t>(id), 0) == 0 || errno != ESRCH);
  };
  for (auto& [name, owners] : will) {
    std::erase_if(owners, is_in_use);
    search(name, owners);
  }
}

void Testator::add_file(File file) {
  const bool is_named = file.first.starts_with('/') && !file.first.ends_with(" (deleted)");
  if (is_named && files_.size() < most_files && files_.insert(std::move(file)).second && !threads_.empty())
    write_will();
}

void Testator::forget_files() {
  set_threads({});
  files_.clear();
}

void Testator::set_threads(std::vector<std::uint32_t> ids) {
  if (ids == threads_) return;
  threads_ = std::move(ids);
  testators().erase(this);
  if (!threads_.empty()) testators().insert(this);
  write_will();
}

// An old will must not outlast one that could not be written.
void Testator::write_will() {
  Will will;
  for (const Testator* each : testators()) {
    for (const File& file : each->files_) will[file].insert(each->threads_.begin(), each->threads_.end());
  }
  const std::string bytes = encode(will);
  const int fd = will_file().get();
  if (will.empty() || pwrite(fd, bytes.data(), bytes.size(), 0) != std::ssize(bytes))
    fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, INT_MAX);
}

}  // namespace vproc::native
