// A job's TMPDIR, as one of its agents knows it. The job may have begun before the file server has made that
// folder. Several threads may use this.
#pragma once

#include <atomic>
#include <string>

#include "base/errnos.h"

namespace vproc::files {

// Makes a folder that only the user may enter, unless the user has it already.
OrErrno<void> provide_own_folder(const std::string& path);

class Tmpdir {
 public:
  explicit Tmpdir(std::string path) : path_(std::move(path)) {}

  bool has(std::string_view path) const;
  // Whether a call on that path must wait for `provide`.
  bool is_awaited_by(std::string_view path) const { return !is_there_ && has(path); }
  OrErrno<void> provide();

 private:
  const std::string path_;  // Empty if the job has none.
  std::atomic<bool> is_there_ = false;
};

}  // namespace vproc::files
