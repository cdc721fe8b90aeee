#include "native/move/shell_exec.h"

#include "native/move/setting.h"
#include "native/move/thread_image.h"

namespace vproc::native {
namespace {

void give_signals_back(Process& process, SignalMask ignored) {
  Vproc& self = process.self();
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((ignored & bit_of(signal)) == 0) {
      self.set_disposition(signal, Disposition::default_action);
    } else if (!is_ignoring(self.disposition(signal))) {
      self.set_disposition(signal, Disposition::ignored);
    }
  }
  for (const bool of_process : {false, true}) {
    for (const auto& [info] : pending_signals(process.threads().front()->tracee, of_process))
      self.raise({.signal = static_cast<std::uint8_t>(info.si_signo), .uid = self.job().uid});
  }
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
  Vproc& self = process.self();
  self.add_usage(process.accounts.before_moves);
  self.add_usage(time_used_by(process.real_pid()));
  self.exec(process.services().options.start_shell({.arguments = std::move(setting.arguments),
                                                    .environment = std::move(setting.environment),
                                                    .directory = std::move(setting.directory),
                                                    .umask = setting.umask,
                                                    .limits = std::move(setting.limits),
                                                    .niceness = setting.niceness,
                                                    .descriptors = std::move(descriptors)}));
  give_signals_back(process, setting.ignored);
  return true;
}

}  // namespace vproc::native
