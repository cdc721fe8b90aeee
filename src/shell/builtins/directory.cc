// `cd` and `pwd`. A shell's directory is a folder, and its logical path is only for `cd` and $PWD. One in a
// local place ties the shell to its machine.
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include <climits>
#include "shell/builtins/builtin.h"
#include "shell/run/like_machines.h"
#include "shell/run/local_things.h"

namespace vproc::shell {
namespace {

bool wants_physical(Invocation& call) {
  bool physical = false;
  while (const char option = call.next_option("LP")) physical = option == 'P';
  return physical;
}

const Answer& resolve(Process& process, std::string_view path) {
  return process.ask_about(path, [&] { return Io::resolve(process.absolute(path)); });
}

std::string without_dots(Process& process, std::string_view path) {
  const std::string& start = process.state.settings->folder.logical_path;
  process.effort.add(path.size() + start.size());
  std::string directory = (std::filesystem::path(start) / path).lexically_normal();
  if (directory.size() > 1 && directory.ends_with('/')) directory.pop_back();
  return directory;
}

// An errno, or 0 if it is a directory.
int check_directory(Process& process, std::string_view path) {
  const Answer& found = process.stat(path);
  return found.error != 0 || S_ISDIR(found.status.mode) ? found.error : ENOTDIR;
}

// A name that `..` cancels must still be a directory. Our own directory need not be: it may have been
// removed.
int check_cancelled_names(Process& process, std::string_view path) {
  bool follows_name = false;
  for (const std::string_view component : split(path, '/')) {
    if (component.empty() || component == ".") continue;
    if (component == ".." && follows_name) {
      const std::string_view before(path.data(), component.data());
      if (const int error = check_directory(process, without_dots(process, before))) return error;
    }
    follows_name = component != "..";
  }
  return 0;
}

// The new directory, or an errno.
OrErrno<std::string> try_directory(Process& process, std::string_view path, bool physical) {
  process.effort.add(path.size());
  if (path.size() >= PATH_MAX) return tl::unexpected(ENAMETOOLONG);
  std::string directory = without_dots(process, path);
  if (physical) {
    const Answer& resolved = resolve(process, path);
    if (resolved.error != 0) return tl::unexpected(resolved.error);
    directory = resolved.data;
  } else if (const int error = check_cancelled_names(process, path)) {
    return tl::unexpected(error);
  }
  if (const int error = check_directory(process, directory)) return tl::unexpected(error);
  if (!process.can_access(directory, X_OK)) return tl::unexpected(EACCES);
  return directory;
}

Outcome cd(Invocation& call) {
  Process& process = call.process;
  const bool physical = wants_physical(call);
  std::string_view target =
      call.operands.empty() ? process.value_of(names::home) : call.operands.front().view();
  bool announces = target == "-";
  if (announces) target = process.value_of(names::oldpwd);
  if (target.empty()) target = ".";
  const std::string real = process.through_descriptor(fmt::format("{}/", target.substr(0, PATH_MAX)));
  if (!real.empty()) target = real;

  OrErrno<std::string> directory = tl::unexpected(ENOENT);
  const std::string_view first = target.substr(0, target.find('/'));
  if (const std::string_view cdpath = process.value_of(names::cdpath);
      !cdpath.empty() && !first.empty() && first != "." && first != "..") {
    process.effort.add(cdpath.size());
    for (const std::string_view base : split(cdpath, ':')) {
      directory = try_directory(process, fmt::format("{}/{}", base.empty() ? "." : base, target), physical);
      if (!directory) continue;
      announces = announces || !base.empty();
      break;
    }
  }
  if (!directory) directory = try_directory(process, target, physical);
  if (!directory && directory.error() == ENOENT) {
    const std::string missing = without_dots(process, target);
    require_like_folder(process, {missing, missing});
  }
  if (!directory) raise_error("can't cd to {}: {}", target, describe_errno(directory.error()));

  const Answer& found = process.ask([&] { return Io::identify(process.absolute(*directory)); });
  if (found.error != 0) raise_error("can't cd to {}: {}", target, describe_errno(found.error));
  WorkingFolder folder = decode<WorkingFolder>(found.data).value_or(WorkingFolder{.path = *directory});
  folder.logical_path = *directory;
  require_like_folder(process, {folder.path, folder.logical_path});
  if (process.services.options.locality != nullptr) note_directory(process, folder.path);
  if (const auto& entered = process.services.options.entered) entered(process.self.pid(), folder.path);

  if (announces) call.out = *directory + '\n';
  const std::string previous =
      std::exchange(unshare(process.state.settings).folder, std::move(folder)).logical_path;
  process.assign(names::oldpwd, Text(previous)).exported = true;
  process.assign(names::pwd, Text(*directory)).exported = true;
  return 0;
}

Outcome pwd(Invocation& call) {
  const std::string& directory = call.process.state.settings->folder.logical_path;
  if (!wants_physical(call) && !directory.ends_with(removed_mark)) {
    call.out = directory + '\n';
    return 0;
  }
  const Answer& resolved = resolve(call.process, ".");
  const int error = resolved.data.ends_with(removed_mark) ? ENOENT : resolved.error;
  if (error != 0) throw ShellError{std::string(describe_errno(error)), 1};
  call.out = resolved.data + '\n';
  return 0;
}

}  // namespace

std::span<const Builtin> directory_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table = std::to_array<Builtin>({{"cd", cd, false, 8, own_process}, {"pwd", pwd}});
  return table;
}

}  // namespace vproc::shell
