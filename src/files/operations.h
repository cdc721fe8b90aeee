// What can be done to a path or to an open file. An operation is plain data, so that it can be sent to an
// agent, and its `perform` makes the system calls, which may block.
//
// To add one: declare it here, list it in a variant below, define `perform` in operations.cc, and add the one
// line that passes it on to RealFiles or RealFile.
#pragma once

#include <variant>

#include "base/wire.h"
#include "files/anchor.h"
#include "files/bookmark.h"
#include "files/descriptor.h"
#include "files/find_footing.h"
#include "files/marking.h"
#include "files/walk.h"

namespace vproc::files {

struct Stat {
  std::string path;
  bool follow_link = true;
  OrErrno<FileStatus> perform() const;
};
struct Access {
  std::string path;
  int mode = 0;
  OrErrno<void> perform() const;
};
struct List {
  std::string path;
  OrErrno<std::vector<std::string>> perform() const;
};
struct Resolve {
  std::string path;
  OrErrno<std::string> perform() const;
};
struct Identify {
  std::string path;
  OrErrno<WorkingFolder> perform() const;
};
struct Load {
  std::string path;
  std::uint64_t limit = 0;
  OrErrno<std::string> perform() const;
};
struct HomeOf {
  std::string user;
  OrErrno<std::string> perform() const;
};
struct Tend {        // See local_things.cc.
  std::string path;  // The one that is likeliest to keep it waiting.
  local::Request request;
  static Tend of(local::Request request);
  OrErrno<local::Reply> perform() const;
};
using PathOperation =
    std::variant<Stat, Access, List, Resolve, Load, HomeOf, Tend, Identify, FindFooting, TakeStock>;

struct Read {
  std::uint64_t limit = 0;
  Until until = Until::any;
  OrErrno<std::string> perform(Descriptor& file) const;
};
struct Write {
  std::string data;
  WriteTerms terms;
  std::vector<std::uint32_t> pieces;  // As for File::write_pieces, unless empty.
  RestOfWrite rest;
  OrErrno<std::size_t> perform(Descriptor& file) const;
};
struct Seek {
  std::int64_t offset = 0;
  int whence = 0;
  OrErrno<std::uint64_t> perform(Descriptor& file) const;
};
struct Lock {
  int how = 0;
  OrErrno<void> perform(Descriptor& file) const;
};
struct Apply {
  FileCall call;
  OrErrno<std::string> perform(Descriptor& file) const;
};
struct Probe {
  Direction direction = Direction::in;
  OrErrno<bool> perform(Descriptor& file) const;
};
struct CountInput {
  OrErrno<std::uint64_t> perform(Descriptor& file) const;
};
struct AwaitWriter {
  OrErrno<void> perform(Descriptor& file) const;  // EAGAIN for a FIFO that no writer has opened yet.
};
struct Locate {
  OrErrno<FilePlace> perform(Descriptor& file) const;
};
struct WriteAndLocate {
  Write write;
  OrErrno<LocatedWrite> perform(Descriptor& file) const;
};
using FileOperation = std::variant<Read, Write, Seek, Lock, Apply, Probe, AwaitWriter, Locate, CountInput,
                                   MakeBookmark, GoToBookmark, WriteAndLocate>;

// Its result is no plain data, so it is in neither variant.
struct Open {
  std::string path;
  int flags = 0;
  std::uint32_t mode = 0;
  OrErrno<std::shared_ptr<Descriptor>> perform() const;
};

// While one lives, this thread's operations on paths below a folder's start from its descriptor.
class StartingPoint {
 public:
  StartingPoint(const std::string& its_path, int descriptor);
  StartingPoint(const StartingPoint&) = delete;
  ~StartingPoint();

  const std::string& path;
  const int folder;
};

// Calls `work`, which performs one operation on a path. `anchor` may be null. `new_path` is the one by
// which the caller has come to know the anchor's folder, if any.
template <class Work>
auto perform_from(Anchor* anchor, const Work& work, const std::string& new_path = {}) -> decltype(work()) {
  if (anchor == nullptr) return work();
  const OrErrno<int> folder = anchor->descriptor();
  if (!folder) return tl::unexpected(folder.error() == EACCES ? ESTALE : folder.error());
  const StartingPoint start(new_path.empty() ? anchor->path() : new_path, *folder);
  return work();
}

// Whether the path is /proc, or is in the folder of a process there.
bool is_about_processes(std::string_view path);
bool names_cluster_pid(std::string_view path);  // Whether that process has a PID of the cluster's.
// From now on such paths lead into this folder, which is the job's own /proc.
void use_jobs_proc(int root);

OrErrno<OpenFileStatus> describe(Descriptor& file);

// The path that an operation may keep its caller waiting for, or else empty.
std::string_view path_of(const PathOperation& operation);

// What is walked before the operation, from this thread's StartingPoint.
std::optional<Route> route_of(const PathOperation& operation);
std::optional<Route> route_of(const Open& open);

// The result is encoded. One that a signal interrupts is made again.
OrErrno<std::string> perform(const PathOperation& operation);
OrErrno<std::string> perform(const FileOperation& operation, Descriptor& file);

// Takes an encoded result, and gives `done` the decoded one.
template <class T>
FileCallback<std::string> decoding(FileCallback<T> done) {
  return [done = std::move(done)](const OrErrno<std::string>& bytes) {
    if (!bytes) return done(tl::unexpected(bytes.error()));
    if constexpr (std::is_void_v<T>) {
      done({});
    } else if (auto value = decode<T>(*bytes)) {
      done(std::move(*value));
    } else {
      done(tl::unexpected(agent_lost));
    }
  };
}

}  // namespace vproc::files
