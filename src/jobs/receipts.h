// A node's part in the receipts of `need -o` (streams/receipt.h). It makes those of commands that succeed
// here. A coordinator also removes a job's folder of them, when the record of its last attempt expires.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "jobs/ledger.h"
#include "streams/file_system.h"
#include "streams/receipt.h"

namespace vproc {

class Receipts {
 public:
  // Takes KernelHooks::record_end and issue_receipts, and Ledger::on_expired.
  Receipts(Kernel& kernel, Ledger& ledger, FileSystem& files);

 private:
  using Stamped = std::function<void(const Vproc& ended, const OrErrno<local::Reply>&)>;
  using DrawnUp = std::function<void(std::optional<std::string> receipt)>;

  void end_run(const Vproc& process, Status status, const Pledge& pledge, const DrawnUp& done);
  void stamp_outputs(const Vproc& process, const Pledge& pledge, const Stamped& then);
  void finish_run(const Vproc& process, Status status, const Pledge& pledge, const DrawnUp& done);
  void compare_inputs(const Vproc& process, const Pledge& pledge, const DrawnUp& done);
  void draw_up(const Vproc& process, const Pledge& pledge, const DrawnUp& done);
  void keep_output(const Vproc& process, std::function<void()> kept);
  void issue(const Vproc& last, const KernelHooks::Receipts& receipts, std::function<void()> done);
  void remove_next();

  Kernel& kernel_;
  Ledger& ledger_;
  FileSystem& files_;
  std::deque<JobId> with_lasting_output_;            // The latest whose records are known to say so.
  std::deque<std::pair<Job, std::string>> expired_;  // Folders and their owners. The first is being removed.
  Lifetime lifetime_;
};

}  // namespace vproc
