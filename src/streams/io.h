// One call of a process on a stream or on the file system.
//
//   io = Io::write(descriptors.get(1), "up\n");
//   if (auto result = streams.poll(io, self)) ...   // Otherwise `self` is woken: poll again on each run.
//
// A call does nothing except inside Streams::poll, so a stopped or frozen process neither reads nor writes.
// No request ever waits at a stream's home. A call is either *in flight*, for one round trip, or has left
// nothing anywhere and can be saved, interrupted or dropped with no byte lost.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "streams/client_streams.h"
#include "streams/descriptors.h"
#include "streams/file_system.h"
#include "streams/terminal.h"

namespace vproc {

struct IoResult {
  // An errno. EBADF for a null stream or the wrong direction; EIO if the stream was lost with a
  // node. A read of such a stream has no result: its process is killed.
  int error = 0;
  std::uint64_t count = 0;             // write: the bytes written, even after an error. seek: the offset.
  bool needs_sigpipe = false;          // write: nobody can ever read it.
  bool may_have_data = false;          // read, with EINTR: it was waiting for vproc, and not for a writer.
  std::string data;                    // read (empty at the end of the file), load, resolve, home_of
  Stream stream;                       // open
  FileStatus status;                   // stat
  std::vector<std::string> names;      // list
  TerminalState terminal;              // get_terminal
  std::optional<Channel> unconfirmed;  // write: it was written behind, and that channel may yet refuse it.
};

namespace streams {
struct Call;
struct Task;
}  // namespace streams

// Such paths as /dev/stdin and /dev/fd/N mean the caller's descriptors, never the daemon's.
std::optional<int> descriptor_named_by(std::string_view path);

// Empty when no call is under way. A process may have several.
class Io {
 public:
  Io() = default;
  Io(Io&&) = default;
  Io& operator=(Io&&) = default;

  // Waits for at least one byte. A line may come in pieces: it is whole when the data ends in a newline.
  static Io read(Stream stream, std::size_t limit, Until until = Until::any);
  // Ends when the stream's home has all of `data`, so whatever the process does next comes after it. Up
  // to PIPE_BUF bytes stay together. EPIPE, which a lost pipe gives too, raises SIGPIPE.
  // A regular file takes nothing beyond the limit in `terms`: that gives EFBIG, and raises SIGXFSZ.
  // With a `rest` that the caller has set aside, `data` must fit one request, and the count may be short.
  static Io write(Stream stream, std::string data, WriteTerms terms = {}, RestOfWrite rest = {});
  // For poll: ends when a read, or a write of PIPE_BUF bytes, would not wait. It takes and raises nothing.
  // `count` is 1 if that is because the other end is closed.
  static Io await(Stream stream, Direction direction);
  // FIONREAD: `count` is how many bytes there are to be read. It never waits for a writer.
  static Io count_input(Stream stream);
  // Gets or sets the O_NONBLOCK that the stream's holders share. `count` is 1 if it is set. ENODATA if nobody
  // has told its present home.
  static Io blocking(Stream stream, std::optional<bool> makes_nonblocking);
  static Io seek(Stream stream, std::int64_t offset, int whence);
  // Gives a file's offset as `count`, and `data` for Streams::use_between.
  static Io mark(Stream stream);
  // flock, with LOCK_SH, LOCK_EX or LOCK_UN.
  static Io lock(Stream stream, int how);
  // Carries up to 64 KiB, and gives `data`.
  static Io on_file(Stream stream, FileCall call);

  // Paths are absolute, and `mode` has had the umask applied. /dev/stdin, /dev/stdout, /dev/stderr and
  // /dev/fd/N name entries of `descriptors`; /dev/tty is the job's terminal.
  static Io open(std::string path, int flags, std::uint32_t mode, const Descriptors& descriptors);
  static Io stat(std::string path, bool follow_link, const Descriptors& descriptors);
  static Io access(std::string path, int mode, const Descriptors& descriptors = {});
  static Io list(std::string path);                     // Sorted, without "." and "..".
  static Io resolve(std::string path);                  // realpath
  static Io load(std::string path, std::size_t limit);  // The start of a regular file.
  static Io home_of(std::string user);                  // For ~user.
  // Gives `data`: the present path of a folder that this node holds open. It never waits for a file server.
  static Io locate(const WorkingFolder& folder);
  static Io identify(std::string path);  // Gives `data`: an encoded WorkingFolder.
  // Gives `names`: where each path leads through links, whether or not anything is there.
  static Io follow(const std::vector<std::string>& paths);
  static Io stamp(const local::Request& request);  // Gives `data`: the digest.

  // Until a process calls set_foreground, the whole job is in the foreground. Ctrl-C is the job's until one
  // that `is_shell`, and interactive, has also read the terminal. From the first call on, use from the
  // background brings SIGTTIN, SIGTTOU or EIO as in POSIX. To send those, a call on a terminal makes Vproc
  // calls that end with `take_result`, so the host must have none of its own outstanding.
  static Io get_terminal(Stream stream);
  static Io set_foreground(Stream stream, std::uint32_t group, ForegroundStep step, bool is_shell);
  static Io set_modes(Stream stream, const std::optional<TerminalModes>& modes, bool discard_input);
  static Io set_window(Stream stream, WindowSize window);

  // Gives EAGAIN instead of waiting for data or room.
  Io without_waiting() &&;
  Io heeding_mode() &&;     // Whether it waits is up to Io::blocking, if the home has been told.
  Io without_sigpipe() &&;  // Or SIGXFSZ.
  // For a write whose result decides what the caller does next. That result is never `unconfirmed`.
  Io tested() &&;
  // For a call on a path that begins with the folder's: see FileSystem::within.
  Io within(const WorkingFolder& folder) &&;

  explicit operator bool() const { return call_ != nullptr; }
  Stream stream() const;                       // Null if it is empty, or is on a path.
  std::string_view path_being_opened() const;  // Empty for any other call.
  bool in_flight() const;
  // In flight, and not to a client that has fallen silent. While true, Pproc::freeze and Pproc::finish must
  // say "not yet". The process is woken when it changes.
  bool holds_up() const;
  // A write that holds up, other than to a file, whose disk may hang. The report of a stop waits for it.
  bool holds_up_stop() const;
  bool is_stalled() const { return in_flight() && !holds_up(); }
  bool is_waiting() const;  // For data or room, and it has not been woken since.
  // While true, a Vproc call that it made for a terminal is outstanding.
  bool awaits_core() const;
  std::size_t footprint() const;  // The bytes that it is to write.
  // For a signal. The call ends with EINTR rather than wait, but keeps what it has got or done: go on
  // polling until it ends.
  void interrupt();
  void forget_interrupt();

 private:
  friend class Streams;
  explicit Io(streams::Task task, Stream stream = nullptr);

  std::shared_ptr<streams::Call> call_;
};

}  // namespace vproc
