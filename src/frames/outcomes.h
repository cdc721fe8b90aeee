// Gathers the evidence on each command of a `need -o` that ends on this node, and carries out its verdict
// (frames/verdict.h), before its exit is reported.
#pragma once

#include "base/lifetime.h"
#include "frames/pledge.h"
#include "frames/verdict.h"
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
    Evidence evidence;
    std::function<void(KernelHooks::Outcome)> done;
    std::string synced_stamps;
  };
  using RunPtr = std::shared_ptr<Run>;
  using Replied = std::function<void(const Vproc& ended, const OrErrno<std::string>& digest)>;

  void judge(const Vproc& process, Status status, const RunPtr& run);
  void stamp(const Vproc& process, const RunPtr& run, local::Stamp request, const Replied& then);
  void ask(const Vproc& process, const RunPtr& run, local::Request request, const Replied& then);
  void look_at_outputs(const Vproc& process, const RunPtr& run);
  void check_marks(const Vproc& process, const RunPtr& run);
  void check_sizes(const Vproc& process, const RunPtr& run);
  void compare_inputs(const Vproc& process, const RunPtr& run);
  void flush(const Vproc& process, const RunPtr& run);
  void carry_out(const Vproc& process, const RunPtr& run, const Verdict& verdict);
  void conclude(const Vproc& process, const RunPtr& run, KernelHooks::Outcome outcome, bool has_failed);
  void leave_loose(const Job& job, const Pledge& pledge);
  void fail(const Vproc& process, const RunPtr& run, const KernelHooks::Outcome& outcome);
  void mark(const Job& job, const WorkingFolder& folder, local::MarkRun marks, local::MarkRun::Step step,
            const std::function<void()>& done);
  void issue(const Job& job, const std::string& due, const std::function<void()>& issued);
  void write_receipt(const Job& job, const std::string& path, const std::function<void()>& done);

  Kernel& kernel_;
  FileSystem& files_;
  Hooks hooks_;
  std::vector<std::function<void()>> postponed_;  // Until a shortage on this machine may be over.
  Timer shortage_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::frames
