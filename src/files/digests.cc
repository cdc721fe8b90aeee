#include "files/digests.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <tuple>
#include <vector>

#include "base/timers.h"
#include "os/fd.h"

namespace vproc::files {
namespace {

constexpr std::size_t most_known = 1 << 16, piece_size = 256 << 10;
constexpr Duration longest_tick = 20ms;  // Two changes within one tick of the kernel's clock get one time.

using Version = std::tuple<std::uint32_t, std::uint32_t, std::uint64_t, std::uint64_t, Duration>;

struct Known {
  std::mutex reading;  // Whoever wants it meanwhile waits for that one reading.
  std::atomic<std::uint64_t> digest = 0;
};

struct Table {
  std::mutex mutex;
  std::map<Version, std::shared_ptr<Known>> by_version;
};

Table& table() {
  static Table one;
  return one;
}

Duration changed_at(const struct statx& file) {
  return file.stx_ctime.tv_sec * 1s + file.stx_ctime.tv_nsec * 1ns;
}

Version version_of(const struct statx& file) {
  return {file.stx_dev_major, file.stx_dev_minor, file.stx_ino, file.stx_size, changed_at(file)};
}

std::shared_ptr<Known> entry_for(const struct statx& file) {
  if (changed_at(file) + longest_tick > std::chrono::system_clock::now().time_since_epoch())
    return std::make_shared<Known>();
  const std::scoped_lock lock(table().mutex);
  if (table().by_version.size() >= most_known) table().by_version.clear();
  std::shared_ptr<Known>& known = table().by_version[version_of(file)];
  if (known == nullptr) known = std::make_shared<Known>();
  return known;
}

std::uint64_t read_digest(const os::Fd& file, std::uint64_t size) {
  std::vector<char> piece(std::min<std::uint64_t>(size, piece_size));
  std::uint64_t digest = 1;
  for (std::uint64_t left = size; left != 0;) {
    const std::size_t wanted = std::min<std::uint64_t>(left, piece.size());
    if (std::cmp_not_equal(read(file.get(), piece.data(), wanted), wanted)) return 0;
    digest = XXH3_64bits_withSeed(piece.data(), wanted, digest);
    left -= wanted;
  }
  return digest;
}

}  // namespace

OrErrno<std::uint64_t> digest_of_file(const std::string& path) {
  const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && is_no_answer(errno)) return tl::unexpected(errno);
  struct statx status {};
  if (!file || statx(file.get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status) != 0) return 0;
  const std::shared_ptr<Known> known = entry_for(status);
  const std::scoped_lock lock(known->reading);
  if (known->digest == 0) known->digest = read_digest(file, status.stx_size);
  return known->digest.load();
}

std::uint64_t known_digest(const struct statx& file) {
  const std::scoped_lock lock(table().mutex);
  const auto known = table().by_version.find(version_of(file));
  return known != table().by_version.end() ? known->second->digest.load() : 0;
}

}  // namespace vproc::files
