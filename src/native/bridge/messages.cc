#include "native/bridge/messages.h"

#include <absl/strings/str_join.h>

namespace vproc::bridge {

Disposition SignalHandling::of(int signal) const {
  const SignalMask bit = is_signal(signal) ? bit_of(signal) : 0;
  if ((caught & bit) != 0) return Disposition::caught;
  if ((ignored_in_background & bit) != 0) return Disposition::ignored_in_background;
  return (ignored & bit) != 0 ? Disposition::ignored : Disposition::default_action;
}

void SignalHandling::set(int signal, Disposition disposition) {
  const auto assign = [&](SignalMask& mask, Disposition meaning) {
    mask = disposition == meaning ? mask | bit_of(signal) : mask & ~bit_of(signal);
  };
  assign(caught, Disposition::caught);
  assign(ignored, Disposition::ignored);
  assign(ignored_in_background, Disposition::ignored_in_background);
}

Launch Launch::of(Program program, std::vector<Stream>& streams) {
  Launch launch{.path = std::move(program.path),
                .arguments = std::move(program.arguments),
                .environment = std::move(program.environment),
                .directory = std::move(program.directory),
                .umask = program.umask,
                .limits = std::move(program.limits),
                .niceness = program.niceness,
                .scheduling = std::move(program.scheduling),
                .script = std::move(program.script)};
  for (const Descriptors::Entry& entry : program.descriptors.entries()) {
    launch.descriptors.push_back(entry.fd);
    streams.push_back(entry.stream);
  }
  return launch;
}

std::optional<Program> Launch::into_program(const std::vector<Stream>& streams) && {
  if (streams.size() != descriptors.size()) return std::nullopt;
  Program program{.path = std::move(path),
                  .arguments = std::move(arguments),
                  .environment = std::move(environment),
                  .directory = std::move(directory),
                  .umask = umask,
                  .limits = std::move(limits),
                  .niceness = niceness,
                  .scheduling = std::move(scheduling),
                  .script = std::move(script)};
  for (std::size_t i = 0; i < streams.size(); ++i) {
    if (streams[i] == nullptr || descriptors[i] <= (i == 0 ? -1 : descriptors[i - 1])) return std::nullopt;
    program.descriptors.set(descriptors[i], streams[i]);
  }
  return program;
}

std::string command_line(const std::vector<std::string>& arguments) {
  return absl::StrJoin(arguments, " ").substr(0, longest_command);
}

}  // namespace vproc::bridge
