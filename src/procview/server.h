// Answers the kernel's FUSE requests for a job's /proc, on a thread of its own. A request that needs the
// cluster is set aside until the answer comes, so it holds up no other.
#pragma once

#include <linux/fuse.h>

#include <memory>

#include "os/fd.h"
#include "procview/directory.h"
#include "procview/mailbox.h"
#include "procview/tree.h"

namespace vproc::procview {

class Server {
 public:
  Server(os::Fd device, os::Fd doorbell, Mail& mail, const Directory& directory);

  void run();  // Until the mount is gone.

 private:
  using Known = std::shared_ptr<const Entries>;

  struct Request {
    fuse_in_header header{};
    Caller caller;
    Path path;
    fuse_read_in read{};
    std::uint32_t needed = 0;  // As needs_of gave it.
    std::string link;          // For its Ask.
    Entries told;
    int retries = 0;
  };
  struct Inode {
    Path path;
    fuse_attr attributes{};
    std::uint64_t lookups = 0;
  };
  struct Handle {  // An open file or folder.
    std::optional<Item> item;
    Known listing;  // For /proc itself.
    bool has_been_read = false;
  };
  // A thread that is reading /proc's own names looks at each process next, and is answered from that listing.
  struct Scan {
    std::uint64_t handle = 0;
    Known listing;
    std::map<std::uint32_t, Instant> first_used;
  };
  // The steps along one path, by one thread, share an answer.
  struct Walk {
    Known known;
    Instant ends_at;
  };

  bool take_request();
  void forget(std::uint64_t inode, std::uint64_t lookups);
  void release(std::uint64_t handle);
  void read(Request request);
  void look(Request request);
  Known recall(const Request& request);
  void ask(Request request);
  void send_asks();
  void take_answers();
  void review();

  void answer(const Request& request, const Known& known);
  void answer_lookup(const Request& request, const Item& item);
  void answer_open(const Request& request, Item item, const Known& known);
  void answer_read(const Request& request, Handle& handle);
  bool reply(const fuse_in_header& request, int error, std::string_view bytes = {}) const;

  os::Fd device_, doorbell_;
  Mail& mail_;
  const Directory& directory_;
  std::map<std::uint64_t, Inode> inodes_;
  std::map<Path, std::uint64_t> inode_at_;
  std::map<std::uint64_t, Handle> handles_;
  std::map<std::int32_t, Scan> scans_;
  std::map<std::int32_t, Walk> walks_;
  std::map<std::uint64_t, Request> waiting_;  // By the ID of their Ask.
  std::deque<Ask> unsent_;
  std::size_t outstanding_ = 0;
  std::uint64_t last_id_;
};

}  // namespace vproc::procview
