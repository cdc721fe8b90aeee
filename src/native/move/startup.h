// Makes a real process from a blueprint, and leaves its threads parked.
#pragma once

#include "native/move/blueprint.h"
#include "native/move/furnishing.h"

namespace vproc::native {

class Startup {
 public:
  Startup(Process& process, std::unique_ptr<Blueprint> blueprint);

  const Blueprint& blueprint() const { return *blueprint_; }
  bool has_begun() const { return has_begun_; }
  // The process is woken when it is done. Call it again each time that it is woken.
  void begin();
  void give_rest(std::unique_ptr<Blueprint> rest) { rest_ = std::move(rest); }
  bool is_original_frozen() const { return rest_ || blueprint_->stage == Blueprint::Stage::running; }
  bool is_done() const { return has_begun_ && (!task_ || task_->is_done()); }
  void on_ended();  // A thread of the new process has.

  const std::string& failure() const { return failure_.message; }
  bool could_not_execute() const { return failure_.error != 0; }
  // Says why on the program's descriptor 2, as a shell would. Then gives the status to exit with.
  std::optional<Status> report_failure();

 private:
  Task bring_up();
  Task walk_paths();
  Task furnish(Injector& injector);
  SpawnRequest prepare_request();

  Process& process_;
  std::unique_ptr<Blueprint> blueprint_;
  std::optional<std::unique_ptr<Blueprint>> rest_;  // Of an outline. Null if it was damaged.
  Rendezvous woken_;
  std::optional<Furnishing> furnishing_;
  bool has_begun_ = false;
  std::optional<Spawned> spawned_;
  SpawnError failure_;
  int trouble_ = 0;  // If the failure is this machine's: its errno.
  bool has_told_trouble_ = false;
  Io complaint_;
  std::optional<Task> task_;
};

}  // namespace vproc::native
