// vsh is two processes. The *front* is the one that its caller started, signals and waits for, and stands
// for the script's first process. The *back* runs the node. So vsh returns when the script ends, as a shell
// does, while what the script left in the background runs on.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "vproc/signal.h"

namespace vproc::vsh {

struct NextFolder;

// The front, as the back sees it.
class Front {
 public:
  // Forks, and returns only in the back.
  static Front start();

  // The front cannot relay SIGSTOP or SIGKILL, so the back looks. Its end makes `signal_descriptor` readable.
  bool is_stopped() const;
  bool has_ended() const;

  struct Signal {
    int number = 0;
    bool from_terminal = false;
    bool is_for_group = false;  // It came to the back itself, whose PID nobody has been given.
  };
  int signal_descriptor() const { return signals_; }  // Readable when take_signal has something.
  std::optional<Signal> take_signal();
  SignalMask ignored_at_start() const { return ignored_; }

  void enter(const std::string& folder) const;  // For the sake of /proc/$$/cwd.
  void stop() const;
  // Ends the front with `status`, and leaves the back running.
  void release(Status status) const;
  [[noreturn]] void end_both(Status status) const;

 private:
  NextFolder* next_folder_ = nullptr;
  pid_t pid_ = 0;
  int signals_ = -1, status_file_ = -1;
  SignalMask ignored_ = 0;
};

}  // namespace vproc::vsh
