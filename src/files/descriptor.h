// Uses a kernel descriptor without blocking and without setting O_NONBLOCK, which would also change it for
// every other process that shares the description.
#pragma once

#include <boost/asio/io_context.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "files/pipe_room.h"
#include "os/fd.h"
#include "streams/asides.h"
#include "streams/file_system.h"

namespace vproc::files {

inline tl::unexpected<int> last_error() { return tl::unexpected(errno); }
inline Instant steady_now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

class Descriptor {
 public:
  enum class Origin : std::uint8_t { inherited, opened_here };  // Which says whose its O_NONBLOCK is.

  // Both take it over. The first asks for its type, and may wait for a file server.
  explicit Descriptor(int fd, Origin origin = Origin::inherited);
  Descriptor(int fd, std::uint32_t type) : fd_(fd), type_(type) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(); }

  int close();  // Gives an errno, or 0.
  // Makes it fit to be given to a real program, and returns its number.
  int lend();
  // Gives the O_NONBLOCK that programs find, after setting it if asked to.
  bool exchange_mode(std::optional<bool> makes_nonblocking);

  int fd() const { return fd_; }
  std::uint32_t type() const { return type_; }

  // EAGAIN where they would wait for another process. They do wait for a disk.
  OrErrno<std::string> read(std::size_t limit, Until until = Until::any);
  OrErrno<std::size_t> write(std::string_view data);
  PipeRoom& pipe_room() { return pipe_room_; }
  Asides& asides() { return asides_; }
  const WorkingFolder::Identity& identity();
  const LogName& log_name(std::string_view path, std::uint64_t inode);
  OrErrno<bool> probe(Direction direction);  // As File::check.

  // Whether it is a regular file that other machines may read, and so see only what has been flushed.
  bool may_be_remote();
  OrErrno<void> flush() const;

 private:
  bool is_storage() const;
  int nonblocking_fd();
  ssize_t transfer(Direction direction, char* bytes, std::size_t size);
  OrErrno<std::size_t> write_admitted(std::string_view data);
  OrErrno<std::string> read_line_by_bytes(std::size_t limit);

  int fd_;
  std::uint32_t type_ = 0;
  os::Fd twin_;  // Of a pipe that takes no RWF_NOWAIT: a description of our own, which does not block.
  bool nonblocking_is_ours_ = false;
  Asides asides_;
  PipeRoom pipe_room_;
  std::optional<WorkingFolder::Identity> identity_;
  std::optional<LogName> log_name_;
  std::optional<bool> may_be_remote_;
  bool has_nowait_ = true;  // Whether the kernel takes RWF_NOWAIT for it, as far as we know.
};

// Calls `ready` once from the loop, when `file` can be used, unless the result has been destroyed by then.
[[nodiscard]] std::shared_ptr<void> watch(boost::asio::io_context& loop, Descriptor& file,
                                          Direction direction, std::function<void()> ready);
[[nodiscard]] std::shared_ptr<void> watch(boost::asio::io_context& loop, int fd, Direction direction,
                                          std::function<void()> ready);

// Asks the file's server for its size, which another machine may have changed. It may block.
OrErrno<void> refresh(Descriptor& file);

}  // namespace vproc::files
