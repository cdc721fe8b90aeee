// One node with shells, a disk in memory and a clock that jumps, driven a turn at a time.
#pragma once

#include "node/node.h"
#include "shell/host.h"
#include "sim/shells/memory_files.h"

namespace vproc {

class Workbench {
 public:
  explicit Workbench(const ShellOptions& options = {}, std::uint32_t max_processes = Job{}.max_processes,
                     const KernelOptions& kernel_options = {});

  void become(Uid user) { job_.uid = user; }  // The owner of the jobs that are started from now on.

  // The job's standard output and error both go to `output`.
  Vproc& start(std::string script, std::vector<std::string> environment = {});
  Vproc& start(std::unique_ptr<Pproc> leader);
  // Stops early when no process can do anything before `horizon` has passed.
  void run(std::size_t turns, Duration horizon = 1min);
  void run() { run(std::numeric_limits<std::size_t>::max()); }

  std::string image_of(Vproc& process);
  std::unique_ptr<Pproc> restore(std::string_view image);

  Kernel& kernel() { return node_.kernel(); }
  const std::string& output() const { return disk_.find("/output")->bytes; }

 private:
  sim::Disk disk_;
  Node node_;
  sim::MemoryFiles files_;
  Streams streams_;
  ShellHost host_;
  Job job_;
  Instant now_{};
};

}  // namespace vproc
