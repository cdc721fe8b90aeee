// How a shell turns a process into a real program, knowing nothing of how those are hosted.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/box.h"
#include "base/timers.h"
#include "streams/descriptors.h"
#include "streams/file_system.h"
#include "vproc/pproc.h"

namespace vproc {

struct ResourceLimit {
  int resource = 0;  // RLIMIT_NOFILE and the like.
  std::uint64_t soft = 0, hard = 0;
};

// What an interpreter is to find when it opens its script, whatever has become of the file.
struct SubmittedScript {
  std::vector<std::string> paths;  // The first ends in its name as it was given. All are absolute.
  std::string text;
  bool was_opened =
      false;  // Until then children inherit it, since a wrapper may start the interpreter as one.
};

struct Program {
  std::string path;  // As for execve: relative to `directory` unless absolute.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  // NAME=value
  std::string directory;
  std::uint32_t umask = 022;
  std::vector<ResourceLimit> limits;  // Only those that the caller or the script has set.
  int niceness = 0;                   // The least that it is to have.
  std::string scheduling;   // As a real ancestor chose it, in a form that only an agent reads. Usually empty.
  Descriptors descriptors;  // Exactly those that the program is to have.
  Box<SubmittedScript> script;
};

class Launcher {
 public:
  virtual ~Launcher() = default;
  // A pproc for Vproc::exec or Vproc::fork, or an errno. It touches no file, so the caller looks the program
  // up first; if execve still fails, the process says why on its descriptor 2 and exits with 126 or 127.
  virtual OrErrno<std::unique_ptr<Pproc>> launch(Program program) = 0;
};

// The same for the command of a `need --keep`.
class KeptLauncher : public Launcher {
 public:
  // For how long this machine may go on showing a shared file as it was.
  virtual Duration cache_time() = 0;
};

}  // namespace vproc
