#include "native/move/tape.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <atomic>
#include <cstdio>

#include "base/lifetime.h"
#include "files/receipts.h"
#include "native/move/page_reader.h"
#include "native/move/restore.h"

namespace vproc::native {
namespace {

constexpr Duration look_interval = 100ms;
constexpr std::uint64_t bytes_between_syncs = 32 << 20;  // So that no one sync is taken for a stall.

// Between the agent's loop and the thread that does the work.
struct Errand {
  Tape tape;
  std::shared_ptr<files::SharedPaths> shared;
  std::atomic<bool> is_wanted = true;  // Once the process is gone, its ID may be another's.
  std::atomic<bool> has_got_on = false;
  std::string refusal;
};

class TapeFile {
 public:
  TapeFile(Errand& errand, int flags) : errand_(errand) {
    const std::string& path = errand.tape.path;
    std::ignore = files::fresh_status(errand.shared.get(), AT_FDCWD, path);
    RealFd fd(open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, S_IRUSR | S_IWUSR));
    require(static_cast<bool>(fd));
    file_.reset(fdopen(fd.get(), flags == O_RDONLY ? "r" : "w"));
    require(file_ != nullptr);
    fd.release();
  }

  void put(std::string_view record) {
    const std::uint64_t size = record.size();
    require(std::fwrite(&size, sizeof size, 1, file_.get()) == 1 &&
            std::fwrite(record.data(), 1, size, file_.get()) == size);
    note(record);
  }
  std::string_view get(std::string& buffer) {
    std::uint64_t size = 0;
    const bool is_whole = std::fread(&size, sizeof size, 1, file_.get()) == 1 && size <= buffer.size() &&
                          std::fread(buffer.data(), 1, size, file_.get()) == size;
    require(std::ferror(file_.get()) == 0);
    require_sound(is_whole);
    note({buffer.data(), size});
    return {buffer.data(), size};
  }
  void sync() { require(std::fflush(file_.get()) == 0 && fdatasync(fileno(file_.get())) == 0); }
  std::uint64_t digest() const { return digest_; }

  static void require_sound(bool is_sound) {
    if (!is_sound) throw Refusal("the file with its memory is damaged");
  }

 private:
  static void require(bool has_succeeded) {
    if (!has_succeeded) throw Refusal(fmt::format("the file for its memory: {}", describe_errno(errno)));
  }
  void note(std::string_view record) {
    if (!errand_.is_wanted) throw Refusal("it has been given up");
    errand_.has_got_on = true;
    digest_ = XXH3_64bits_withSeed(record.data(), record.size(), digest_);
  }

  Errand& errand_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  std::uint64_t digest_ = 0;
};

Tape::Version version_of(const Errand& errand, const std::string& path) {
  const OrErrno<struct statx> found = files::fresh_status(errand.shared.get(), AT_FDCWD, path);
  if (!found) throw Refusal(fmt::format("{}: {}", path, describe_errno(found.error())));
  return {path, found->stx_ino, found->stx_size,
          found->stx_mtime.tv_sec * 1s + found->stx_mtime.tv_nsec * 1ns};
}

void record(Errand& errand, PageReader& pages) {
  TapeFile file(errand, O_WRONLY | O_CREAT | O_EXCL);
  Tape& tape = errand.tape;
  std::string buffer(bridge::chunk_size, '\0');
  for (std::uint64_t synced = 0; !pages.is_round_over();) {
    const ChunkHead head = pages.read_chunk(buffer.data());
    if (head.has_failed) throw Refusal("its memory cannot be read");
    file.put(encode(head));
    file.put({buffer.data(), size_of(head.extents)});
    tape.bytes += size_of(head.extents);
    if (!head.is_last && tape.bytes - synced < bytes_between_syncs) continue;
    file.sync();
    synced = tape.bytes;
  }
  tape.digest = file.digest();
  for (Tape::Version& version : tape.open_files) version = version_of(errand, version.path);
}

// Another machine's own copy of a file has another inode, and has been compared as in a move.
void play(Errand& errand, const Memory& memory) {
  for (const Tape::Version& then : errand.tape.open_files) {
    const Tape::Version now = version_of(errand, then.path);
    if (now.inode == then.inode && now != then) throw Refusal(fmt::format("{} has changed", then.path));
  }
  TapeFile file(errand, O_RDONLY);
  std::string buffer(bridge::chunk_size, '\0');
  for (bool is_last = false; !is_last;) {
    const std::optional<ChunkHead> head = decode<ChunkHead>(file.get(buffer));
    TapeFile::require_sound(head && file.get(buffer).size() == size_of(head->extents));
    if (!memory.write(head->extents, buffer.data())) throw Refusal("its memory could not be copied");
    is_last = head->is_last;
  }
  TapeFile::require_sound(file.digest() == errand.tape.digest);
}

// `look` is called now and then meanwhile, and may throw.
Task on_thread(Services& services, std::shared_ptr<Errand> errand, std::function<void()> work,
               std::function<void()> look) {
  const absl::Cleanup call_off = [&] { errand->is_wanted = false; };
  const auto run = [errand, work]() -> OrErrno<void> {
    try {
      work();
    } catch (const Refusal& refusal) {
      errand->refusal = refusal.what();
    }
    return {};
  };
  std::optional<OrErrno<void>> outcome;
  Rendezvous changed;
  Timer timer(services.timers, [&changed] { changed.notify(); });
  const Lifetime wait;
  look();
  services.agent.workers().run(std::hash<std::string>()(errand->tape.path), run,
                               wait.guard([&](const OrErrno<void>& ran) {
                                 outcome = ran;
                                 changed.notify();
                               }));
  while (!outcome) {
    timer.set(look_interval);
    co_await changed.wait();
    look();
  }
  if (!*outcome) throw Refusal(std::string(describe_errno(outcome->error())));
  if (!errand->refusal.empty()) throw Refusal(errand->refusal);
}

bool is_farms_file(Process& process, int fd) {
  const auto inode = procfs::inode_behind(process.real_pid(), fd);
  if (!inode) throw Refusal(fmt::format("its descriptor {} cannot be looked at", fd));
  const auto proxy = process.services().proxies.find(*inode);
  if (proxy == nullptr) return inode->type == S_IFREG;
  return proxy->stream()->kind() == Description::Kind::file &&
         RemoteStreams::type_of(proxy->stream()) == S_IFREG;
}

// For a file that another process has opened, as for a redirection.
Task add_inherited_input(Process& process, int fd, Tape& tape) {
  std::optional<std::string> path;
  Rendezvous named;
  const Lifetime wait;
  process.services().proxies.translate_link(procfs::read_link(process.real_pid(), fmt::format("fd/{}", fd)),
                                            wait.guard([&](std::string found) {
                                              path = std::move(found);
                                              named.notify();
                                            }));
  while (!path) co_await named.wait();
  if (path->empty()) throw Refusal(fmt::format("the file of its descriptor {} cannot be found", fd));
  if (!path->ends_with(" (deleted)")) tape.open_files.push_back({*path});
}

}  // namespace

// Others may append to a log at any time.
Task write_tape(Process& process, std::uint64_t freeze, const DescriptorImage& descriptors,
                std::shared_ptr<PageReader> pages, Tape& tape) {
  for (const DescriptorImage::Open& open : descriptors.opens) {
    const auto* file = std::get_if<FileAtPath>(&open.source);
    if (file != nullptr && open.identity && S_ISREG(open.identity->mode) && (file->flags & O_APPEND) == 0)
      tape.open_files.push_back({file->path});
    const auto* end = std::get_if<DescriptorImage::StreamEnd>(&open.source);
    if (end != nullptr && (end->flags & O_ACCMODE) == O_RDONLY &&
        is_farms_file(process, open.numbers.front()))
      co_await add_inherited_input(process, open.numbers.front(), tape);
  }
  const auto errand = std::make_shared<Errand>(tape, process.services().shared_paths());
  const std::function<void()> work = [errand, pages] { record(*errand, *pages); };
  const std::function<void()> look = [&] {
    if (!process.self().is_frozen_for(freeze)) throw Refusal("it is no longer to be parked");
    if (errand->has_got_on.exchange(false))
      process.services().daemon.tell(bridge::Taping{process.self().key()});
  };
  co_await on_thread(process.services(), errand, work, look);
  tape = errand->tape;
}

Task play_tape(Process& copy, const Tape& tape) {
  require_memory(tape.bytes);
  const auto errand = std::make_shared<Errand>(tape, copy.services().shared_paths());
  const auto memory = std::make_shared<Memory>(copy.real_pid());
  const std::function<void()> work = [errand, memory] { play(*errand, *memory); };
  const std::function<void()> look = [] {};
  co_await on_thread(copy.services(), errand, work, look);
}

}  // namespace vproc::native
