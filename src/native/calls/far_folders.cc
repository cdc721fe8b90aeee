// A folder that is open on another node has a pipe for its proxy, in which no name can be looked up. So a
// program that uses it goes to the folder's home, and gets the real descriptor.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/name_calls.h"
#include "native/trace/path_calls.h"

namespace vproc::native::calls {
namespace {

bool is_among(const Syscall& call, const auto& calls) {
  return std::ranges::count(calls, call.number()) != 0;
}

// A program that only looks at its descriptors is not refused.
Task visit(Syscall& call, int folder, bool may_stay) {
  const auto proxy =
      folder >= 0 ? call.process.services().proxies.behind(call.tracee.tid(), folder) : nullptr;
  if (proxy == nullptr || RemoteStreams::type_of(proxy->stream()) != S_IFDIR) co_return;
  if (!may_stay) co_return co_await go_home(call, proxy->stream(), ENOTDIR, "use a folder");
  if (!call.self.visit_home(proxy->stream()).refusal) co_await await_departure(call);
}

bool follows_last(const Syscall& call, const PathArgument& given) {
  if (call.number() == SYS_open || call.number() == SYS_openat)
    return (call.int_arg(given.path + 1) & O_NOFOLLOW) == 0;
  return given.follows_last !=
         (given.flags != no_argument && (call.arg(given.flags) & given.reversing_flag) != 0);
}

Task visit_start_of_path(Syscall& call, PathArgument given) {
  const std::string path = call.arg(given.path) != 0 ? string_at(call, call.arg(given.path)) : "";
  int folder = given.folder != no_argument ? call.int_arg(given.folder) : AT_FDCWD;
  bool goes_through = !path.empty();
  if (path.starts_with('/')) {
    const std::size_t number = path.find("/fd/");
    const std::size_t end = number == path.npos ? number : path.find('/', number + std::strlen("/fd/"));
    folder = descriptor_named_by(std::string_view(path).substr(0, end)).value_or(-1);
    goes_through = end != path.npos;
    if (!goes_through && !follows_last(call, given)) co_return;
  }
  co_await visit(call, folder,
                 !goes_through && !is_among(call, altering_calls) && call.number() != SYS_chdir);
}

}  // namespace

Task visit_far_folders(Syscall& call) {
  if (const PathCall* known = find_path_call(call.number())) {
    for (std::size_t i = 0; i < known->paths().size() && !call.is_answered(); ++i)
      co_await visit_start_of_path(call, known->paths()[i]);
    co_return;
  }
  const bool syncs = call.number() == SYS_fsync || call.number() == SYS_fdatasync;
  const bool needs_folder = syncs || is_among(call, folder_calls) || is_among(call, file_changing_calls);
  if (needs_folder || call.number() == SYS_fstat) co_await visit(call, call.int_arg(0), !needs_folder);
}

}  // namespace vproc::native::calls
