// Judges each command of a `need -o` that ends on this node, before its exit is reported. One that has not
// made its outputs has failed. One that has gets its receipt (frames/pledge.h), and loses its checkpoint.
#pragma once

#include "base/lifetime.h"
#include "frames/pledge.h"
#include "vproc/kernel.h"

namespace vproc::frames {

class Outcomes {
 public:
  // For a cluster that keeps records of its jobs.
  struct Hooks {
    // The job's client must not cut its file back. `kept` is called once that is on record.
    std::function<void(JobId, std::function<void()> kept)> keep_output = [](JobId, const auto& kept) {
      kept();
    };
    // Nothing else would remove this folder when the job ends.
    std::function<void(const Job&, const local::Checkpoint&)> left_loose = [](const auto&, const auto&) {};
  };

  // Takes KernelHooks::record_end, record_skip and issue_receipts.
  Outcomes(Kernel& kernel, FileSystem& files);
  Hooks& hooks() { return hooks_; }

 private:
  // One pledge's run, whose exit waits.
  struct Run {
    Pid pid;
    Pledge pledge;
    bool was_cut_short = false;
    std::function<void(KernelHooks::Outcome)> done;
    KernelHooks::Outcome outcome;
  };
  using RunPtr = std::shared_ptr<Run>;
  using Replied = std::function<void(const Vproc& ended, const OrErrno<local::Reply>&)>;

  void judge(const Vproc& process, Status status, const RunPtr& run);
  void stamp(const Vproc& process, const RunPtr& run, local::Stamp request, const Replied& then);
  void check_outputs(const Vproc& process, const RunPtr& run);
  void check_sizes(const Vproc& process, const RunPtr& run);
  void fail(const Vproc& process, const RunPtr& run, std::string_view reason);
  void compare_inputs(const Vproc& process, const RunPtr& run);
  void draw_up(const Vproc& process, const RunPtr& run);
  void conclude(const Vproc& process, const RunPtr& run, bool has_failed);
  void issue(const Job& job, const std::string& due, const std::function<void()>& done);
  void write_receipt(const Job& job, const std::string& path, const std::function<void()>& done);
  bool is_local(const Pledge& pledge, const std::string& output) const;

  Kernel& kernel_;
  FileSystem& files_;
  Hooks hooks_;
  Lifetime lifetime_;
};

}  // namespace vproc::frames
