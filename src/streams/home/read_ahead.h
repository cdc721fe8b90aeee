// Reads a regular file in blocks for a shell that reads it a line at a time, while nobody else could tell.
//
// Invariant: what was read ahead is put back, by a seek, before any other call on that file, before another
// node or a real program gets it, and whenever its job may have changed it from this node. A block is kept
// for 10 ms at most.
#pragma once

#include <absl/container/btree_map.h>

#include "base/lifetime.h"
#include "base/timers.h"
#include "streams/home/home.h"

namespace vproc::streams {

class ReadAhead {
 public:
  explicit ReadAhead(Timers& timers);

  // For a file that only shells on this node hold. False if the caller is to make the read itself. While a
  // block is on its way the home serves nobody, and `resume` is called after `done`.
  bool read(const std::shared_ptr<Home>& home, const Read& read, const FileCallback<std::string>& done,
            const std::function<void(Home&)>& resume);
  void put_back(const Home& home);
  void put_back_all(JobId job);
  // Whether the kernel's offset is the true one. If not, it soon will be.
  static bool is_exact(const Home& home) { return home.open->reads_ahead == 0; }

  std::size_t size() const { return files_.size(); }

 private:
  struct Reading {
    std::weak_ptr<Home> home;
    JobId job;
    std::uint32_t lines = 0;  // Read one after another, with nothing to put back for in between.
    ByteQueue bytes;
  };
  void on_block(const std::shared_ptr<Home>& home, std::string_view bytes);
  static void seek_back(const std::shared_ptr<Home>& home, std::size_t count);

  absl::btree_map<StreamId, Reading> files_;
  Timer timer_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
