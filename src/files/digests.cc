#include "files/digests.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/timers.h"
#include "os/fd.h"

namespace vproc::files {
namespace {

constexpr std::size_t most_known = 1 << 16, piece_size = 256 << 10;
constexpr Duration longest_tick = 20ms;  // Two changes within one tick of the kernel's clock get one time.

struct Known {
  std::mutex reading;  // Whoever wants it meanwhile waits for that one reading.
  std::atomic<std::uint64_t> digest = 0;
};

struct Table {
  std::mutex mutex;
  std::map<std::uint64_t, std::shared_ptr<Known>> by_version;
  os::SharedWords shared;
};

Table& table() {
  static Table one;
  return one;
}

// A digest, and then its difference from the version, which shows a pair that is torn or is another file's.
os::SharedWords shared_pair(std::uint64_t version) {
  const os::SharedWords words = table().shared;
  return version == 0 || words.empty() ? os::SharedWords()
                                       : words.subspan(version % (words.size() / 2) * 2, 2);
}

std::shared_ptr<Known> entry_for(std::uint64_t version) {
  if (version == 0) return std::make_shared<Known>();
  const std::scoped_lock lock(table().mutex);
  if (table().by_version.size() >= most_known) table().by_version.clear();
  std::shared_ptr<Known>& known = table().by_version[version];
  if (known == nullptr) known = std::make_shared<Known>();
  return known;
}

OrErrno<std::uint64_t> read_digest(const os::Fd& file, std::uint64_t size) {
  std::vector<char> piece(std::min<std::uint64_t>(size, piece_size));
  std::uint64_t digest = XXH3_64bits(nullptr, 0);
  for (std::uint64_t left = size; left != 0;) {
    const std::size_t wanted = std::min<std::uint64_t>(left, piece.size());
    std::size_t got = 0;
    for (ssize_t count = 1; got < wanted && count != 0; got += std::max<ssize_t>(count, 0)) {
      count = read(file.get(), &piece[got], wanted - got);
      if (count < 0 && errno != EINTR) return tl::unexpected(errno);
    }
    digest = XXH3_64bits_withSeed(piece.data(), got, digest);
    left -= wanted;
  }
  return digest;
}

}  // namespace

std::uint64_t settled_version(const struct statx& thing) {
  const Duration changed_at = thing.stx_ctime.tv_sec * 1s + thing.stx_ctime.tv_nsec * 1ns;
  // Some file systems keep only whole seconds.
  const Duration tick = thing.stx_ctime.tv_nsec == 0 ? 2s : longest_tick;
  if (changed_at + tick > std::chrono::system_clock::now().time_since_epoch()) return 0;
  const std::array<std::uint64_t, 5> facts{thing.stx_dev_major, thing.stx_dev_minor, thing.stx_ino,
                                           thing.stx_size, static_cast<std::uint64_t>(changed_at.count())};
  return XXH3_64bits(facts.data(), sizeof facts);
}

void share_digests(os::SharedWords words) { table().shared = words; }

OrErrno<std::uint64_t> digest_of_file(const std::string& path) {
  const os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && is_no_answer(errno)) return tl::unexpected(errno);
  struct statx status {};
  if (!file) return 0;
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status) != 0) return tl::unexpected(errno);
  const std::uint64_t version = settled_version(status);
  const std::shared_ptr<Known> known = entry_for(version);
  const std::scoped_lock lock(known->reading);
  if (known->digest == 0) known->digest = known_digest(status);
  if (known->digest == 0) {
    const OrErrno<std::uint64_t> digest = read_digest(file, status.stx_size);
    if (!digest) return digest;
    known->digest = *digest;
  }
  if (const os::SharedWords pair = shared_pair(version); !pair.empty()) {
    pair[0] = known->digest.load();
    pair[1] = known->digest ^ version;
  }
  return known->digest.load();
}

std::uint64_t known_digest(const struct statx& file) {
  const std::uint64_t version = settled_version(file);
  if (const os::SharedWords pair = shared_pair(version); !pair.empty()) {
    if (const std::uint64_t digest = pair[0]; (digest ^ pair[1]) == version) return digest;
  }
  const std::scoped_lock lock(table().mutex);
  const auto known = table().by_version.find(version);
  return known != table().by_version.end() ? known->second->digest.load() : 0;
}

}  // namespace vproc::files
