// Files that a job has mapped for writing on two machines at once. Programs map their inputs so too, and must
// still spread, so the job fails only if such a file has changed by the time that its second mapper ends.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class TwiceMapped {
 public:
  static constexpr std::string_view too_many =
      "the job maps more files at once than can be compared among its machines";

  TwiceMapped(Timers& timers, Kernel& kernel, FileSystem& files);

  // The process may map the file once `done` is called.
  void watch(const Vproc& mapper, const std::string& path, bool is_same_file, std::function<void()> done);
  void note(Pid mapper, const LetGoOfFile& file);
  void inherit(Pid parent, const Vproc& child);
  void disinherit(Pid child);  // It has executed a program.
  std::size_t size() const { return mappings_.size(); }

 private:
  struct Mapping {
    Job job;
    std::optional<FileStatus> before;
    std::function<void()> let_job_end;
    bool is_inherited = false;
    bool is_same_file = false;      // Otherwise the two machines are known to share only its path.
    bool was_seen_changed = false;  // It counts only for a file that can no longer be found.
  };

  bool add(const Vproc& mapper, const std::string& path, Mapping mapping);
  void release_waiting();
  void judge_ended();
  void judge(const std::string& path, const Mapping& mapping);
  void find_renamed(const std::string& path, const Mapping& mapping, const FileCallback<FileStatus>& done);

  Kernel& kernel_;
  FileSystem& files_;
  Timers& timers_;
  std::multimap<Instant, std::function<void()>> waiting_;  // For a tick of their file server's clock.
  std::map<std::pair<Pid, std::string>, Mapping> mappings_;
  std::map<Pid, Charge> charges_;
  Timer timer_, tick_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
