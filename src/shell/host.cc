#include "shell/host.h"

#include "shell/each.h"
#include "shell/run/start.h"
#include "shell/shell.h"
#include "shell/sleeper.h"
#include "shell/waiter.h"

namespace vproc {

ShellHost::ShellHost(Timers& timers, Streams& streams, room::Room& room, Launcher* launcher,
                     const ShellOptions& options)
    : services_(new shell::Services{timers, streams, room, launcher, options}) {}

ShellHost::~ShellHost() = default;

std::unique_ptr<Pproc> ShellHost::start(Program program) {
  Briefing briefing{.for_interpreter = std::move(program.script)};
  return start_briefed(std::move(program), std::move(briefing));
}

std::unique_ptr<Pproc> ShellHost::start_briefed(Program program, Briefing briefing) {
  shell::State state = shell::initial_state(std::move(program), *services_);
  if (briefing.folder) state.settings->folder = *std::exchange(briefing.folder, std::nullopt);
  state.settings->briefing = std::move(briefing);
  auto first = std::make_unique<shell::Shell>(*services_, std::move(state));
  first->weigh_when_bound();
  return first;
}

std::unique_ptr<Pproc> ShellHost::restore(Reader& image, NodeId /*from*/) {
  auto state = shell::load_image(image, *services_);
  if (!state) return nullptr;
  if (auto* sleep = std::get_if<shell::SleepState>(&*state)) {
    return std::make_unique<shell::Sleeper>(*services_, std::move(*sleep));
  }
  if (auto* need = std::get_if<shell::NeedState>(&*state))
    return shell::make_waiter(*services_, std::move(*need));
  if (auto* each = std::get_if<shell::EachState>(&*state))
    return std::make_unique<shell::Each>(*services_, std::move(*each));
  return std::make_unique<shell::Shell>(*services_, std::get<shell::State>(std::move(*state)));
}

}  // namespace vproc
