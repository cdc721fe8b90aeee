// One node's rules for things that exist on one machine only. docs/machines.md explains them. A cluster that
// can have only one machine has no Locality, and pays nothing.
#pragma once

#include "ties/checks.h"
#include "ties/leftovers.h"
#include "ties/listeners.h"

namespace vproc::ties {

class Locality final : public TieKeeper {
 public:
  // Sets KernelHooks::ties.
  Locality(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, FileSystem& files,
           Places places);

  const Places& places() const { return places_; }

  // For a host that sees a path before the process uses it. A process that is free, and has been placed or
  // moved away from its home machine, is first sent back there. False until it may go on; it is then woken.
  bool is_ready_for(Vproc& process, std::string_view path);
  // The path was not found. Names the cause in a notice, if that may be that the process could not go home.
  void explain_absence(const Vproc& process, std::string_view path);
  // The process itself has asked to be on that node, so it means that machine's files from now on.
  static void make_home(Vproc& process, NodeId node) { Kernel::change_ties(process).home = node; }

  void note(Vproc& process, TieNews news) override;
  void seek(Vproc& process, const Sought& sought, std::function<void(bool is_moving)> done) override;
  void watch() override { checks_.watch(); }
  void check(Vproc& process, OnChecked done) override;
  void release(Vproc& process, OnChecked done) override;
  void bequeath(Vproc& process, std::function<void()> done) override;
  void hurry(Pid process, std::function<void()> told) override {
    leftovers_.at(process)->hurry(std::move(told));
  }

  // Whether stopping this node now would leave something half brought.
  bool is_carrying() const { return !leftovers_.empty() || deliveries_.size() != 0; }
  // Of all its tables. It reaches 0 some time after the last job has ended.
  std::size_t size() const;

 private:
  // A move that takes a process to a thing.
  struct Trip {
    std::optional<std::string> refusal;
  };

  void on(Vproc& process, Surroundings now);
  void on(Vproc& process, const Made& made);
  void on(Vproc& process, const Executed& program);
  void add_given(Vproc& process, const std::vector<std::string>& paths);
  void add_given_path(Vproc& process, std::string path);
  void check_after_links(Vproc& process, Checks::Purpose purpose, OnChecked done);
  void sweep_if_grown(Vproc& process);
  static NodeId home_of(const Vproc& process);
  // Empty while it is on its way.
  std::optional<std::string> travel(const Vproc& process, NodeId to);
  bool connect(const Vproc& process, const Thing& address, NodeId listener);
  void tell(const Vproc& process, std::string text);

  Roster& roster_;
  Kernel& kernel_;
  const Places places_;
  Checks checks_;
  Listeners listeners_;
  Deliveries deliveries_;
  Leftovers::Context context_;
  std::map<Pid, std::unique_ptr<Leftovers>> leftovers_;
  std::map<Pid, Trip> trips_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
