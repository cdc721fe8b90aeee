// Programs are started by a zygote: a helper of the agent's with little memory and no files. So a
// start is cheap whatever the agent holds, and never has to close a file on a mount that has stalled.
//
// A child shares the zygote's memory until it executes its program, which spares the kernel a copy. Unlike
// vfork's, it has a stack of its own, and the zygote does not wait for it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string_view>

#include "agent/agent.h"
#include "base/timers.h"
#include "native/trace/filter.h"

namespace vproc::native {

class Zygote {
 public:
  explicit Zygote(agent::Agent& agent);

  Duration jobs_lead() const { return jobs_lead_; }  // Of the job's clock over ours.
  // The spawner could not make a time namespace, so programs have the machine's clock after all.
  bool lacks_jobs_clock() const { return lacks_jobs_clock_; }

  // Starts the zygote that has the job's clock, unless it runs. The job has its /proc from then on, if ever.
  OrErrno<void> start();
  // Has a Child made, for an encoded Plan and the socket `channel`. If that fails, a Greeting there says why.
  // The program's monotonic clocks are `clock_lead` ahead of ours.
  OrErrno<void> make_child(std::string_view plan, const os::Fd& channel, Duration clock_lead);

  std::uint32_t share_filter(const Traps& traps);  // Gives a Plan's `shared_filter`.
  // The same for a frame, which has it to itself for as long as it keeps the result. Null if it is to load
  // its own.
  using FilterLoan = std::shared_ptr<const std::uint32_t>;
  FilterLoan lend_filter(const Traps& traps);
  // Those of the present zygote's shared filters whose listeners the agent has.
  using HeardFilters = std::shared_ptr<std::set<std::uint32_t>>;
  HeardFilters heard_filters() const { return heard_filters_; }

  // With no spawner above it, the agent adopts the children, so that their times count in its own.
  bool gives_children_to_agent() const { return !agent_.is_fenced(); }

  // The zygote's own main function. It ends the process when the agent closes its socket.
  [[noreturn]] static void run(int agent);

 private:
  agent::Agent& agent_;
  os::Fd socket_;
  Duration jobs_lead_;
  bool lacks_jobs_clock_ = false;
  std::map<Traps, std::uint32_t> shared_filters_;
  std::multimap<Traps, FilterLoan> frames_filters_;
  std::size_t frames_ = 0;  // That have asked for one.
  HeardFilters heard_filters_;
};

}  // namespace vproc::native
