// UNIX sockets that have no name: a pair of which no other process has an end, or one with no peer yet.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "native/trace/real_fd.h"

namespace vproc::native {

using SocketOptions = std::map<int, std::string>;  // At SOL_SOCKET.

struct SocketPair {
  struct End {
    std::vector<std::string> unread;  // Messages. A stream's bytes are one.
    SocketOptions options;
    std::uint8_t shut = 0;  // The kernel's bits: 1 for reading, 2 for writing.
  };
  int type = 0;
  End first;
  std::optional<End> second;  // Empty once it has been closed.
  bool is_reset = false;      // The second was closed with bytes unread, and the first has yet to be told.
};

// The type of a UNIX socket that has no name, or 0.
int type_if_unnamed(const RealFd& socket);

enum class Peer : std::uint8_t { none, unnamed, named };
Peer peer_of(const RealFd& socket);
bool is_end_of_pair(const RealFd& socket);
// Of an end of a pair: 0 if the other end has been closed. Throws Refusal.
std::uint64_t inode_of_peer(const RealFd& socket);

SocketOptions options_of(const RealFd& socket);
void set_options(const RealFd& socket, const SocketOptions& options);

// Takes nothing out of them. `second` is invalid if it has been closed. Throws Refusal.
SocketPair read_socket_pair(const RealFd& first, const RealFd& second);
// Both ends are non-blocking. Throws Refusal.
std::array<RealFd, 2> make_socket_pair(const SocketPair& image);

}  // namespace vproc::native
