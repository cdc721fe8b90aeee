#include "native/move/shell_exec.h"

#include "native/move/setting.h"
#include "native/move/thread_image.h"

namespace vproc::native {
namespace {

std::vector<std::uint8_t> signals_pending_in(const Process& process) {
  std::vector<std::uint8_t> signals;
  for (const bool of_process : {false, true}) {
    for (const auto& [info] : pending_signals(process.threads().front()->tracee, of_process))
      signals.push_back(static_cast<std::uint8_t>(info.si_signo));
  }
  return signals;
}

}  // namespace

bool become_shell(Process& process) {
  Setting setting;
  Descriptors descriptors;
  try {
    setting = capture_setting(process, true);
    descriptors = adopt_descriptors(process);
  } catch (const Refusal&) {
    return false;
  }
  RemoteVproc& self = process.self();
  Usage used = process.accounts.before_moves;
  used.add(time_used_by(process.real_pid()));
  self.add_usage(used);
  self.become_shell({.arguments = std::move(setting.arguments),
                     .environment = std::move(setting.environment),
                     .directory = std::move(setting.directory),
                     .umask = setting.umask,
                     .limits = std::move(setting.limits),
                     .niceness = setting.niceness,
                     .descriptors = std::move(descriptors)},
                    setting.ignored, signals_pending_in(process));
  return true;
}

}  // namespace vproc::native
