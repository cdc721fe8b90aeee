// Programs that have shared a pipe of the kernel's pass news on unseen. They form a *circle*, whose open
// files are flushed and refreshed together. A program never leaves its circle.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "files/shared_paths.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
struct Services;

enum class Circle : std::uint64_t { none };

class Circles {
 public:
  explicit Circles(Services& services) : services_(services) {}

  // As it starts or forks, since only then can a new pipe come to be shared.
  void join_by_pipes(Process& process);
  void join(Process& process, const procfs::Inode& pipe);

  bool is_due(const Process& process, files::Sweep sweep) const;
  bool is_due(const procfs::Inode& pipe, files::Sweep sweep) const;
  // For the sake of one file, which is any if its inode is not known.
  bool is_due_for_file(Process& process, files::Sweep sweep, std::optional<std::uint64_t> inode) const;
  // Sweeps its files and its circle's. The result expires when that is done, and the process is then woken.
  std::weak_ptr<void> sweep_for(Process& process, files::Sweep sweep);
  // Calls `then` once the pipe's circle has been swept, which may be at once. The calls for one pipe and one
  // kind of sweep keep their order.
  void after(files::Sweep sweep, const procfs::Inode& pipe, std::function<void()> then);

 private:
  Circle circle_of(const procfs::Inode& pipe) const;
  std::vector<Process*> due_in(Circle circle, files::Sweep sweep) const;
  void forget_closed_pipes();

  Services& services_;
  std::map<procfs::Inode, Circle> by_pipe_;
  std::size_t most_pipes_ = 4096;
  std::uint64_t circles_ = 0;
  std::size_t waiting_ = 0;  // Calls of `after`.
};

}  // namespace vproc::native
