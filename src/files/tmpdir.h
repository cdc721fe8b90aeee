// A job's TMPDIR, as one of its agents knows it. The job may have begun before the file server has made that
// folder. Several threads may use this.
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::files {

// Makes a folder that only the user may enter, unless the user has it already.
OrErrno<void> provide_own_folder(const std::string& path);

bool is_on_file_server(const std::string& path);  // It may wait for that.

class Tmpdir {
 public:
  struct Kept {
    std::string folder;
    std::uint64_t inode = 0, size = 0;  // The inode's number is its name.

    void weigh();         // Brings `size` up to date, if it can.
    void remove() const;  // Unless `folder` is not the user's own.
  };
  // There is one, unless another user has taken its name. Any of them may be missing, or another user's.
  static std::vector<std::string> folders_of_kept(const std::string& tmpdir);

  explicit Tmpdir(std::string path) : path_(std::move(path)) {}

  bool has(std::string_view path) const;
  // Whether a call on that path must wait for `provide`.
  bool is_awaited_by(std::string_view path) const { return !is_there_ && has(path); }
  bool is_surely_there() const;  // Or the job has none. It never waits for a file server.
  OrErrno<void> provide();       // It waits for as long as `scratch` is full.
  bool has_been_used() const { return is_there_; }
  // Gives another name to a file that is about to lose its last, if it would then be lost to other machines.
  OrErrno<Kept> keep(const std::string& file);
  std::vector<Kept> kept_files() const;  // By any of the job's agents.

 private:
  OrErrno<os::Fd> provide_folder_of_kept(std::string& path);

  const std::string path_;  // Empty if the job has none.
  std::atomic<bool> is_there_ = false;
  std::mutex mutex_;
  std::string spare_folder_;  // Of kept files, once the usual name has been found taken.
};

}  // namespace vproc::files
