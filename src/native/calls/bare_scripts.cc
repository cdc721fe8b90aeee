// Bash reads a script with no "#!" itself once the kernel has refused it, so nothing is executed that a
// default need could be tied to. Such a script is therefore given to a new bash, which is how bash treats it
// anyway.
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "room/default_needs.h"

namespace vproc::native::calls {
namespace {

bool is_bare_script(const std::string& path) {
  struct stat file {};
  if (stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) || access(path.c_str(), X_OK) != 0)
    return false;
  std::string head(128, '\0');
  const ssize_t size = ::read(RealFd::open(path, O_RDONLY | O_NONBLOCK).get(), head.data(), head.size());
  head.resize(std::max<ssize_t>(size, 0));
  return !head.empty() && !head.starts_with("#!") && head.find('\0') == head.npos;
}

// Executes `bash SCRIPT ARGUMENT...` instead. The new list goes below the stack, which grows only at a write
// by the process itself.
Task give_to_bash(Syscall& call, std::string bash) {
  constexpr std::size_t most_words = (6 << 20) / sizeof(Address);  // Linux never takes more.
  std::array<char, 88> name{};
  if (bash.size() >= name.size())
    co_return call.refuse(ENAMETOOLONG, "cannot put a script with no #! line under its need: give it one");
  bash.copy(name.data(), name.size());
  const Address path = call.stash(name);
  std::vector<Address> words{path, call.arg(0)};
  for (Address at = call.arg(1); words.back() != 0;) {
    at += sizeof(Address);
    const std::optional<Address> word = call.tracee.load<Address>(at);
    if (!word || words.size() == most_words) co_return;  // The kernel refuses it too.
    words.push_back(*word);
  }
  const std::string_view list(reinterpret_cast<const char*>(words.data()), words.size() * sizeof(Address));
  const Address start = path - list.size();
  if (call.tracee.write(start, list)) {
    call.rewritten.set_arg(0, path);
    call.rewritten.set_arg(1, start);
    co_return;
  }
  call.rewrite(RemoteCall::to(SYS_time, start));
  co_await call.run();
  call.answer(call.result() >= 0 && call.tracee.write(start, list) ? restart_always : -E2BIG);
}

}  // namespace

Task hand_on_bare_script(Syscall& call) {
  const ProgramNeeds& needs = call.self.job().needs;
  if (needs.empty() || call.number() != SYS_execve || call.process.traits.has_changed_user) co_return;
  const std::string script = string_at(call, call.arg(0));
  const auto options = needs.find(script.substr(script.rfind('/') + 1));
  if (script.starts_with('-') || options == needs.end() ||
      !room::options_to_ask(options->second, call.self.counted()))
    co_return;
  const std::string bash = procfs::read_link(call.tracee.tid(), "exe");
  if (!bash.ends_with("/bin/bash")) co_return;
  const std::string path =
      procfs::path(call.tracee.tid(), script.starts_with('/') ? "root" : "cwd") + '/' + script;
  const auto is_bare = std::make_shared<bool>();
  const auto look = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(
        std::hash<std::string>{}(script), [path] { return OrErrno<bool>(is_bare_script(path)); },
        [is_bare, done](const OrErrno<bool>& found) {
          *is_bare = found.value_or(false);
          done();
        });
  };
  co_await call.await(look);
  if (*is_bare) co_await give_to_bash(call, bash);
}

}  // namespace vproc::native::calls
