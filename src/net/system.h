// Small helpers over descriptors and files. Failures are sentences for the user.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

#include "base/timers.h"

namespace vproc::net {

template <class T = void>
using Outcome = tl::expected<T, std::string>;

inline tl::unexpected<std::string> failure(std::string why) { return tl::unexpected(std::move(why)); }
// "what: " and then the meaning of errno.
tl::unexpected<std::string> system_failure(std::string_view what);

class Fd {
 public:
  explicit Fd(int fd = -1) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

// Runs on while the machine is suspended, so that a lease cannot outlast a sleep.
Instant now();

Outcome<std::string> read_file(const std::filesystem::path& path);
// Replaces the file in one step, with exactly that mode.
Outcome<> write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace vproc::net
