// A node's files, as the deciding code sees them. src/files has the real thing.
#pragma once

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <tl/expected.hpp>
#include <tuple>
#include <variant>
#include <vector>

#include "base/errnos.h"
#include "streams/folder.h"
#include "streams/local_things.h"
#include "vproc/ties.h"
#include "vproc/types.h"

namespace vproc {

enum class Direction : std::uint8_t { in, out };
// `newline` stops after the first one, so that what follows is left for the next reader.
enum class Until : std::uint8_t { any, newline };

struct FileStatus {
  std::uint32_t mode = 0;  // As st_mode.
  std::uint32_t uid = 0, gid = 0;
  std::uint64_t size = 0;
  std::uint64_t device = 0, inode = 0;
  std::int64_t modified_ns = 0;
  std::uint32_t links = 1;

  // Whether this, taken on one machine, is of the file that another has looked at before and after. A file
  // server and its clients agree only on a file's inode, size and last change.
  bool falls_between(const FileStatus& before, const FileStatus& after) const {
    return inode == after.inode && before.modified_ns <= modified_ns && modified_ns <= after.modified_ns &&
           std::min(before.size, after.size) <= size && size <= std::max(before.size, after.size);
  }
};

// What every machine calls a log, whatever its path. See Logs.
struct LogName {
  std::uint64_t inode = 0;
  std::uint64_t mount = 0;  // A digest of the path at which its file system is mounted.
  std::uint64_t birth = 0;  // A digest of the rest of its identity, or 0 if its file system gives none.
  std::uint64_t path = 0;   // A digest of the one by which it was first found. It is no part of the name.
  auto operator<=>(const LogName& other) const {
    return std::tie(inode, mount, birth) <=> std::tie(other.inode, other.mount, other.birth);
  }
  bool operator==(const LogName& other) const { return std::is_eq(*this <=> other); }

  // A file that is reached through two mounts has two names.
  bool may_be(const LogName& other) const {
    return inode == other.inode && (mount == other.mount || (birth != 0 && birth == other.birth) ||
                                    (path != 0 && path == other.path));
  }
};

// Enough to open the same file on another node, and carry on there.
struct FilePlace {
  std::string path;
  int flags = 0;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint32_t owner = 0;
  LogName log;  // If it appends.
};

// A write, and how it has left its file.
struct LocatedWrite {
  std::uint64_t count = 0;
  int error = 0;  // Of File::locate.
  FilePlace place;

  static LocatedWrite from(std::uint64_t written, const OrErrno<FilePlace>& found) {
    return {written, found ? 0 : found.error(), found.value_or(FilePlace{})};
  }
  OrErrno<FilePlace> found() const { return error == 0 ? OrErrno<FilePlace>(place) : tl::unexpected(error); }
};

// The kernel's descriptor of an open file, for a real program that is running already.
struct LateLoan {
  int descriptor = -1;
  bool is_far_log = false;  // The program's appends must be trapped, and sent to the log's keeper.
};

// What a real program's agent has found out about a description that it hands over as a stream.
struct Provenance {
  std::string device;    // Its path, if any machine's device of that name is as good.
  std::string obstacle;  // Why a program on another node could not use it as it is. Its holders then stay.
};

inline bool is_stateless_device(std::string_view name) {
  return name == "/dev/null" || name == "/dev/zero" || name == "/dev/full" || name == "/dev/random" ||
         name == "/dev/urandom";
}

inline bool is_kernels_file(std::string_view path) {
  return path.starts_with("/proc/") || path.starts_with("/sys/") || path.starts_with("/dev/");
}

// What binds the process that makes a write to a regular file.
struct WriteTerms {
  std::optional<std::uint64_t> size_limit;  // Its RLIMIT_FSIZE.
  std::optional<Maker> maker;               // Its rights, unless they are the job's.
};

// What follows a write that is too long for one message. It is sent ahead by FileCall::Kind::set_aside.
struct RestOfWrite {
  std::uint64_t id = 0, size = 0;
};
inline constexpr int rest_is_missing = ENOMSG;  // Nothing was written, and it must all be sent again.

inline constexpr int close_is_watched = ETXTBSY;

// A call on an open file. Only `take_back` and `claim` use or change its offset.
struct FileCall {
  enum class Kind : std::uint8_t {
    describe,  // Gives an encoded OpenFileStatus.
    read,      // Gives up to `size` bytes from `offset` on.
    write,     // All of `data`, at `offset`.
    truncate,  // To `size`.
    sync,
    // Cuts the file, and its offset, to `offset`, if both are at `size` and it does not append. It fails if
    // the writes were not made one after another.
    take_back,
    set_aside,  // `data` is the part from `offset` on of the RestOfWrite whose ID is `size`.
    alter,      // `data` is an encoded Alteration.
    // Moves the offset past `size` bytes, or to the end. Gives an encoded Claimed, for the caller to read.
    claim,
    open_anew,  // With the flags in `size`. Gives a stream.
    // For a SharedLog: this opening's keeper is to make all the job's appends.
    take_appends,
    may_close_unseen,  // Gives `close_is_watched`, if a watcher would take that for the end of its writing.
    blocking,  // `data` is an encoded Blocking::makes_nonblocking. Gives whether it then is non-blocking.
    pipe_capacity,  // Sets it to `size`, unless that is 0. Gives what it then is, encoded.
    pipe_room,      // Gives how many more bytes a pipe is sure to take, in whatever pieces, encoded.
  };
  // With these answers, `take_back` has left the file as it was.
  static constexpr std::string_view has_more_in_it = "more";  // Its offset is beyond `size`.
  static constexpr std::string_view is_longer = "longer";     // It goes on beyond its offset.

  Kind kind = Kind::describe;
  std::uint64_t offset = 0, size = 0;
  std::string data;
  std::optional<Maker> maker;  // For `write` and `truncate`, as in WriteTerms.
  bool only_looks() const { return kind <= Kind::read; }
  bool takes_input() const { return kind == Kind::read || kind == Kind::claim; }
};
struct Claimed {
  std::uint64_t offset = 0, size = 0;
};

namespace alteration {
struct Mode {
  std::uint32_t mode = 0;
};
struct Owner {
  std::uint32_t uid = 0, gid = 0;
};
struct Times {  // Of access and of modification, as for futimens.
  std::array<std::int64_t, 2> seconds{}, nanoseconds{};
};
struct Blocks {  // As for fallocate.
  int how = 0;
  std::int64_t offset = 0, size = 0;
};
struct Appending {
  bool is_on = false;
};
}  // namespace alteration
using Alteration = std::variant<alteration::Mode, alteration::Owner, alteration::Times, alteration::Blocks,
                                alteration::Appending>;

struct OpenFileStatus {
  FileStatus file;
  int flags = 0;     // As F_GETFL gives them.
  std::string path;  // On the machine that has it open.
  WorkingFolder::Identity identity;

  // Whether `found`, to which `path` leads on some machine, is this file. Its volume may be unknown, or
  // differ between a file server and its clients, and then only its last change can tell.
  bool is_same_file(const OpenFileStatus& found) const {
    const bool has_same_birth = identity.volume != 0 && identity.volume == found.identity.volume &&
                                identity.birth == found.identity.birth;
    return file.inode != 0 && file.inode == found.file.inode &&
           (has_same_birth || file.modified_ns == found.file.modified_ns);
  }
};

// A client's stdout or stderr that appends to a file on a server. The job opens it too, so that the log's
// keeper makes those appends with all the others.
struct SharedLog {
  int descriptor = 0;
  OpenFileStatus status;
};

// In File and FileSystem, `done` is called once, on the node's thread, and perhaps before the call returns.
// No call waits for another process: it gives EAGAIN instead.
template <class T>
using FileCallback = std::function<void(OrErrno<T>)>;

// An open file description. Its calls take effect in the order made. Destroying it closes it once they have.
class File {
 public:
  virtual ~File() = default;

  // Nothing read means the end of the file.
  virtual void read(std::size_t limit, Until until, FileCallback<std::string> done) = 0;
  virtual void write(std::string data, FileCallback<std::size_t> done) = 0;
  // As such a process would, but with no signal.
  virtual void write_within(WriteTerms /*terms*/, std::string data, RestOfWrite /*rest*/,
                            FileCallback<std::size_t> done) {
    write(std::move(data), std::move(done));
  }
  // With one write for each piece, until one is not taken whole. `sizes` add up to the size of `data`.
  virtual void write_pieces(std::string data, const std::vector<std::uint32_t>& /*sizes*/,
                            FileCallback<std::size_t> done) {
    write(std::move(data), std::move(done));
  }
  virtual void seek(std::int64_t offset, int whence, FileCallback<std::uint64_t> done) = 0;
  virtual void lock(int /*how*/, FileCallback<void> done) { done(tl::unexpected(ENOLCK)); }  // flock
  virtual void call(FileCall /*call*/, FileCallback<std::string> done) { done(tl::unexpected(ESPIPE)); }
  // EAGAIN if a read or write would give that now. Otherwise, whether the other end is closed.
  virtual void check(Direction /*direction*/, FileCallback<bool> done) { done(false); }
  virtual void count_input(FileCallback<std::uint64_t> done) { done(0); }  // FIONREAD
  // After EAGAIN: calls `ready` once, later, when it is worth trying again. Replaces the last for
  // `direction`.
  virtual void watch(Direction direction, std::function<void()> ready) = 0;
  // Flushes what was written to the file server, and gives the flush's error if it fails. Also fails for what
  // cannot be opened anew: with ESPIPE for a FIFO or device, ENOENT for a deleted file and EBUSY for a locked
  // one. For a file that appends, the size is the server's, and the next append goes there.
  virtual void locate(FileCallback<FilePlace> done) = 0;
  // `write_within` and then `locate`, as one call. An append goes to the server's end of the file.
  virtual void write_and_locate(WriteTerms terms, std::string data, RestOfWrite rest,
                                FileCallback<LocatedWrite> done) = 0;

  // `done` is called once this object has gone and the kernel has closed the file, or at once if the first
  // means the second.
  virtual void once_closed(std::function<void()> done) { done(); }

  virtual std::uint32_t type() const = 0;  // The S_IFMT bits.
  // EAGAIN for a FIFO opened for reading that no writer has opened yet.
  virtual void check_writer(FileCallback<void> done) { done({}); }
  // Its number in the process that starts its job's real programs, or -1.
  virtual int kernel_descriptor() const { return -1; }
  // A real program may be given that number. If false, it has none yet: call again in a moment.
  virtual bool prepare_for_program() { return true; }
  // Its description has got or lost a lock, which the kernel may not list.
  virtual void note_lock(bool /*is_locked*/) {}
};

// Gives the read end and the write end of a new kernel pipe, neither of which blocks; or two nulls.
using MakePipe = std::function<std::pair<std::shared_ptr<File>, std::shared_ptr<File>>()>;

// Paths are absolute. Everything is done with the user and groups of `job`.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // `mode` is 0666 less the caller's umask, which a folder's default ACL overrides. EAGAIN for a FIFO that
  // has no reader yet.
  virtual void open(const Job& job, std::string path, int flags, std::uint32_t mode,
                    FileCallback<std::shared_ptr<File>> done) = 0;
  virtual void stat(const Job& job, std::string path, bool follow_link, FileCallback<FileStatus> done) = 0;
  virtual void access(const Job& job, std::string path, int mode, FileCallback<void> done) = 0;
  // The names in a directory, sorted, without "." and "..".
  virtual void list(const Job& job, std::string path, FileCallback<std::vector<std::string>> done) = 0;
  virtual void resolve(const Job& job, std::string path, FileCallback<std::string> done) = 0;  // realpath
  // The folder that a path leads to. By default folders have no identity.
  virtual void identify(const Job& job, std::string path, FileCallback<WorkingFolder> done) {
    resolve(job, std::move(path), [done = std::move(done)](const OrErrno<std::string>& resolved) {
      done(resolved.map([](const std::string& physical) { return WorkingFolder{.path = physical}; }));
    });
  }
  // The start of a regular file. EISDIR or EACCES for anything else.
  virtual void load(const Job& job, std::string path, std::size_t limit, FileCallback<std::string> done) = 0;
  // A user's home directory, or ENOENT.
  virtual void home_of(const Job& job, std::string user, FileCallback<std::string> done) = 0;
  // Looks at, copies or removes things of this machine's own. By default there is no way to.
  virtual void tend(const Job& /*job*/, local::Request /*request*/, FileCallback<local::Reply> done) {
    done(tl::unexpected(ENOSYS));
  }

  // Whether the path means a file of its own on each machine.
  virtual bool is_local(std::string_view /*path*/) const { return false; }

  // For as long as the result lives, the job keeps what `tend` has left open.
  virtual std::shared_ptr<void> keep_open(const Job& /*job*/) { return nullptr; }

  // `make_call` makes one of the calls above, on a path that begins with the folder's. The rest of that path
  // then starts from the folder itself, wherever it is now. The call gives ESTALE if that is not known.
  virtual void within(const WorkingFolder& /*folder*/, const std::function<void()>& make_call) {
    make_call();
  }

  // `make_call` makes one of the calls above. Destroying the result abandons that call: its callback need not
  // be called, and it is not made if it has not begun.
  virtual std::shared_ptr<void> abandonable(const std::function<void()>& make_call) {
    make_call();
    return nullptr;
  }
};

// For a node that has no files: every path gives ENOENT.
FileSystem& no_files();

}  // namespace vproc
