// Uses a kernel descriptor without blocking and without setting O_NONBLOCK, which would also change it for
// every other process that shares the description.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string_view>

#include "streams/file_system.h"

namespace vproc::files {

inline tl::unexpected<int> last_error() { return tl::unexpected(errno); }

class Descriptor {
 public:
  explicit Descriptor(int fd);  // Takes it over.
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor();

  int fd() const { return fd_; }
  std::uint32_t type() const { return type_; }

  // EAGAIN where they would wait for another process. They do wait for a disk.
  OrErrno<std::string> read(std::size_t limit, Until until = Until::any);
  OrErrno<std::size_t> write(std::string_view data);
  OrErrno<bool> probe(Direction direction) const;  // As File::probe.

 private:
  bool is_storage() const;
  ssize_t transfer(Direction direction, char* bytes, std::size_t size);
  OrErrno<std::string> read_line_by_bytes(std::size_t limit);

  int fd_;
  std::uint32_t type_ = 0;
  bool has_nowait_ = true;  // Whether the kernel takes RWF_NOWAIT for it, as far as we know.
};

// Calls `ready` once from the loop, when `fd` can be used, unless the result has been destroyed by then.
[[nodiscard]] std::shared_ptr<void> watch(boost::asio::io_context& loop, int fd, Direction direction,
                                          std::function<void()> ready);

}  // namespace vproc::files
