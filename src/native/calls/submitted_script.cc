// An interpreter opens its script by name, and may read it until the job ends. So when a detached job's
// interpreter opens that name, it gets a file in memory with the text that was submitted.
// A script may lock its own file to keep a second copy out, and that lock must be on the file itself.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "ties/places.h"

namespace vproc::native::calls {
namespace {

constexpr auto name_of_copy = std::to_array("vp-script");

bool is_copy(pid_t tid, int fd) {
  return procfs::read_link(tid, fmt::format("fd/{}", fd))
      .starts_with(fmt::format("/memfd:{} ", name_of_copy.data()));
}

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
  if (std::ranges::count(script->paths, ties::normal_path(path), ties::normal_path) == 0) return false;
  // While the interpreter is reading one copy, it is the script that opens the name again.
  const pid_t tid = call.tracee.tid();
  return !script->was_opened ||
         std::ranges::none_of(procfs::numbers_in(tid, "fd"), std::bind_front(is_copy, tid));
}

// Only in the interpreter itself can the file take the copy's place. Another process's lock would end with
// it.
Task lock_script_itself(Syscall& call) {
  const pid_t tid = call.tracee.tid();
  const int fd = call.int_arg(0);
  if (!call.self.job().is_detached || !is_copy(tid, fd)) co_return;
  const Box<SubmittedScript>& script = call.process.accounts.script;
  bool is_replaced = false;
  if (script) {
    const std::string path = script->paths.front();
    const auto open_file = [path] { return RealFd::open(path, O_RDONLY | O_NONBLOCK); };
    RealFd file;
    co_await on_worker(call, path, open_file, file);
    const auto offset =
        static_cast<off_t>(procfs::field(procfs::read(tid, fmt::format("fdinfo/{}", fd)), "pos:"));
    if (file && ::lseek(file.get(), offset, SEEK_SET) == offset) {
      co_await skip(call);
      co_await replace_descriptor(call, fd, std::move(file), is_replaced);
    }
  }
  if (is_replaced) co_return call.restart();
  call.self.add_notice(
      {"a lock on the job's script was refused, since it would have been on the job's own copy"});
  call.fail(ENOLCK);
}

Task open_submitted_script(Syscall& call) {
  if (call.was_asked()) co_return call.restart_trapped();
  const bool closes_on_exec = (call.int_arg(path_index(call) + 1) & O_CLOEXEC) != 0;
  call.rewrite(RemoteCall::to(SYS_memfd_create, call.stash(name_of_copy), closes_on_exec ? MFD_CLOEXEC : 0));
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
