// Descriptors of this process, and passing them to another.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace vproc::os {

class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// Points `fd` at /dev/null, which keeps its number from being used again.
void blank(int fd);
// Spares the standard three as well.
void close_all_but(std::vector<int> kept);

// Two connected Unix sockets of that type. Both are invalid, and errno is set, if they cannot be made.
std::pair<Fd, Fd> socket_pair(int type);

// Makes the kernel refuse descriptors that are sent to `socket`, where it can (Linux 6.16). Discarding one
// closes it, and a close may wait.
bool refuse_descriptors(int socket);

// One message of a SOCK_SEQPACKET socket.
struct Parcel {
  std::string bytes;  // Never empty in a message that was sent.
  std::vector<Fd> descriptors;
};

inline constexpr std::size_t most_in_a_parcel = 64;  // Descriptors.

// Never waits. False, with errno set, if it was not sent.
bool send_parcel(int socket, const Parcel& parcel);
bool send_parcel(int socket, std::string_view bytes, std::span<const int> descriptors);
// Waits for one. It is empty if the peer has gone, and lacks the descriptors that we have no room for.
Parcel receive_parcel(int socket);
Parcel peek_at_parcel(int socket);  // The same, but it also stays in the socket.

}  // namespace vproc::os
