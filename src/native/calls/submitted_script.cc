// An interpreter opens its script by name, and may read it until the job ends. So when a detached job's
// interpreter opens that name, it gets a file in memory with the text that was submitted.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "ties/places.h"

namespace vproc::native::calls {
namespace {

int path_index(const Syscall& call) { return call.number() == SYS_openat ? 1 : 0; }

bool fill(pid_t tid, long fd, std::string_view text) {
  const RealFd file = RealFd::open(procfs::path(tid, fmt::format("fd/{}", fd)), O_WRONLY);
  return std::cmp_equal(::write(file.get(), text.data(), text.size()), text.size());
}

}  // namespace

bool opens_submitted_script(const Syscall& call) {
  const Box<SubmittedScript>& script = call.process.accounts.script;
  if (!script || (call.number() != SYS_open && call.number() != SYS_openat)) return false;
  const int flags = call.int_arg(path_index(call) + 1);
  if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH | O_DIRECTORY)) != O_RDONLY) return false;
  std::string path = string_at(call, call.arg(path_index(call)));
  if (!path.starts_with('/')) {
    const int folder = call.number() == SYS_openat ? call.int_arg(0) : AT_FDCWD;
    const std::string link = folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
    path = fmt::format("{}/{}", procfs::read_link(call.tracee.tid(), link), path);
  }
  return std::ranges::count(script->paths, ties::normal_path(path), ties::normal_path) != 0;
}

Task open_submitted_script(Syscall& call) {
  if (call.was_asked()) co_return call.restart_trapped();
  const bool closes_on_exec = (call.int_arg(path_index(call) + 1) & O_CLOEXEC) != 0;
  call.rewrite(RemoteCall::to(SYS_memfd_create, call.stash(std::to_array("script")),
                              closes_on_exec ? MFD_CLOEXEC : 0));
  co_await call.run();
  if (call.result() < 0) co_return;
  SubmittedScript& script = *call.process.accounts.script;
  script.was_opened = true;
  if (fill(call.tracee.tid(), call.result(), script.text)) co_return;
  call.self.add_notice(
      {fmt::format("the job's interpreter could not be given its script: {}", std::strerror(errno))});
  call.process.kill_by(SIGKILL);
}

}  // namespace vproc::native::calls
