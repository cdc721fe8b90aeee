// vp: finds the subcommand, parses its options, and runs it.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "base/numbers.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/standard_descriptors.h"
#include "net/version.h"
#include "os/coverage.h"

namespace vproc::cli {

Command::Command(std::string_view command_name, std::string_view command_summary, Setup command_setup,
                 Rewrite command_rewrite)
    : name(command_name), summary(command_summary), setup(command_setup), rewrite(command_rewrite) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

namespace {

void print_overview(std::FILE* to) {
  std::ranges::sort(Command::all(), {}, &Command::name);
  fmt::print(to, "vp runs and controls processes on a cluster as if it were one Unix machine.\n\n");
  fmt::print(to, "Usage: vp COMMAND [OPTIONS]\n\nCommands:\n");
  for (const Command* command : Command::all())
    fmt::print(to, "  {:<13}{}\n", command->name, command->summary);
  fmt::print(to, R"(
Environment:
  VP_CLUSTER   The cluster's folder. Each user has a default.
  VP_NODE      The node to talk to. Otherwise any live one serves.
  VP_TICKET    A file from 'vp cluster ticket', on a machine that has no node.

Exit status: 0 success, 1 a final "no", 2 usage, 75 try again.

Examples:
  $ vp cluster up --nodes 4
  $ vp run -c 'whereami & whereami & wait'

Run 'vp COMMAND --help' for a command's options.
)");
}

int run(const Command& command, std::vector<std::string> arguments) {
  CLI::App app(std::string(command.summary), fmt::format("vp {}", command.name));
  const Action action = command.setup(app);
  read_numbers_as_decimal(app);
  part_empty_values(app, arguments);
  if (command.rewrite != nullptr) command.rewrite(arguments);
  std::ranges::reverse(arguments);  // As CLI11 takes them.
  try {
    app.parse(arguments);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::ParseError& error) {
    return complain(usage_error, fmt::format("{}\nSee 'vp {} --help'.", error.what(), command.name));
  } catch (const UnknownJob& unknown) {
    return report(unknown.failure, unknown.name);
  }
  const int status = action();
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  return complain(final_no, fmt::format("cannot write the output: {}", std::strerror(errno)));
}

int dispatch(std::vector<std::string> words) {
  if (words.empty()) {
    print_overview(stderr);
    return usage_error;
  }
  if (words.size() == 2 && words[0] == "help") words = {words[1], "--help"};
  const std::string& name = words.front();
  if (name == "help" || name == "--help" || name == "-h") {
    print_overview(stdout);
    return success;
  }
  if (name == "--version") {
    fmt::print("vp {}\n", net::release);
    return success;
  }

  const auto found = std::ranges::find(Command::all(), name, &Command::name);
  if (found == Command::all().end()) {
    return complain(usage_error, fmt::format("'{}' is not a command. See 'vp --help'.", name));
  }
  return run(**found, {words.begin() + 1, words.end()});
}

// A caller that ignores SIGCHLD, or collects every child elsewhere, can be told our status on a pipe.
int take_status_descriptor() {
  const char* given = std::getenv("VP_STATUS_FD");
  const int fd = given != nullptr ? parse_number<int>(given).value_or(-1) : -1;
  ::unsetenv("VP_STATUS_FD");
  return fd >= 0 && ::fcntl(fd, F_SETFD, FD_CLOEXEC) == 0 ? fd : -1;
}

}  // namespace
}  // namespace vproc::cli

int main(int argc, char** argv) {
  using namespace vproc::cli;
  fill_standard_descriptors();
  const int status_descriptor = take_status_descriptor();
  int status = final_no;
  try {
    status = dispatch({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    complain(final_no, error.what());
  }
  std::fflush(nullptr);
  if (status_descriptor >= 0) ::dprintf(status_descriptor, "%d\n", status);
  vproc::os::save_coverage();
  std::_Exit(status);  // The prompt need not wait for libraries to free their memory.
}
