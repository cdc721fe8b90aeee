// Starts a real program as a tracee. Nothing here waits: the child does all that might.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/timers.h"
#include "native/trace/filter.h"
#include "native/trace/real_fd.h"
#include "native/trace/scheduling.h"
#include "native/trace/task.h"
#include "native/trace/zygote.h"
#include "streams/launcher.h"
#include "vproc/types.h"

namespace vproc::native {

struct FileAtPath {
  std::string path;
  int flags = 0;
  std::int64_t offset = 0;
};

// What a program inherits through execve, but for its descriptors.
struct Setting {
  std::string path;
  std::vector<std::string> arguments, environment;
  std::string directory;
  std::uint32_t umask = 022;
  std::vector<ResourceLimit> limits;
  SignalMask ignored = 0, blocked = 0;
  int niceness = 0;  // The least: it is never below the agent's own.
  Scheduling scheduling;
  // These two are given to it after its execve, since until then it has the zygote's memory.
  std::map<std::string, std::string> in_proc;  // What to write to its files there, where the agent's differ.
  bool refuses_huge_pages = false;
};

// A descriptor that something else keeps open until the program has started. We make no copy, since closing
// one may wait for a file server.
struct LentFd {
  int fd = -1;
};

struct SpawnRequest {
  struct Open {  // An open description, and its numbers in the program.
    std::variant<RealFd, LentFd, FileAtPath> source;
    std::vector<int> numbers;
  };
  Setting setting;
  std::vector<Open> opens;
  Traps traps;
  bool is_hurried = false;
  // A program starts sooner with a filter that is loaded already. But one thread screens the paths of all
  // that have one filter, so frames take turns.
  enum class Filter : std::uint8_t { own, shared, in_turn } filter = Filter::own;
  // How far its monotonic clocks are to be ahead of ours.
  Duration clock_lead{};
};

struct SpawnError {
  int error = 0;  // An errno.
  std::string message;
};

class Spawned {
 public:
  explicit Spawned(boost::asio::io_context& loop) : loop_(loop) {}

  // Ends once the child is traced. Its next stop, apart from traps, is `executed` or `ended`. Throws Refusal.
  Task start(Zygote& zygote, SpawnRequest request);

  pid_t pid() const { return pid_; }
  const Zygote::FilterLoan& filter_loan() const { return filter_loan_; }
  // Once it has executed the program. Empty if it has had to do without, or shares one that was taken
  // already.
  std::optional<RealFd> take_listener() const;
  // Once it has ended without executing the program. Empty if something else killed it.
  std::optional<SpawnError> failure() const;

 private:
  static void make_child(Zygote& zygote, std::string_view plan, const os::Fd& childs_end,
                         Duration clock_lead);
  Task send_descriptors(std::span<const int> descriptors);
  Task seize(bool is_hurried);
  Task until_ready(boost::asio::posix::descriptor_base::wait_type how);

  boost::asio::io_context& loop_;
  pid_t pid_ = 0;
  RealFd channel_;
  std::uint32_t shared_filter_ = 0;
  Zygote::FilterLoan filter_loan_;
  Zygote::HeardFilters heard_filters_;
};

}  // namespace vproc::native
