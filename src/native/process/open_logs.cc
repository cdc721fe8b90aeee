#include "native/process/open_logs.h"

#include <sys/stat.h>
#include <unistd.h>

#include "files/operations.h"
#include "files/redirected_file.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {
namespace {

// With O_PATH. A program may be giving its descriptor another number, so we look twice.
OrErrno<RealFd> find_log(const Services& services, std::uint64_t inode) {
  RealFd log;
  bool has_seen_all = true;
  const auto look = [&](pid_t tid, int fd) {
    const auto file = log ? std::nullopt : procfs::inode_behind(tid, fd);
    if (!file || file->type != S_IFREG || file->number != inode) return;
    if ((procfs::flags_of(tid, fd) & O_APPEND) == 0) return;
    log = RealFd::open(procfs::path(tid, fmt::format("fd/{}", fd)), O_PATH);
    has_seen_all &= static_cast<bool>(log);
  };
  for (int round = 0; round < 2 && !log; ++round) {
    for (const auto& [self, process] : services.processes)
      has_seen_all &= look_at_descriptors(*process, look);
  }
  if (log) return log;
  return tl::unexpected(has_seen_all ? ENOENT : EAGAIN);
}

// Through a new opening, so that the program's own still learns of an error.
void send_to_server(files::Descriptor& log) {
  if (!log.may_be_remote()) return;
  for (const int access : {O_RDONLY, O_WRONLY | O_APPEND}) {
    const RealFd anew = RealFd::open(fmt::format("/proc/self/fd/{}", log.fd()), access);
    if (anew && fdatasync(anew.get()) == 0) return;
  }
}

}  // namespace

void describe_log(Services& services, const bridge::DescribeLog& question) {
  const auto answer = [&channel = services.agent.channel(),
                       id = question.id](const OrErrno<OpenFileStatus>& log) {
    channel.send(bridge::LogDescribed{id, log ? 0 : log.error(), log.value_or(OpenFileStatus{})});
  };
  OrErrno<RealFd> found = find_log(services, question.inode);
  if (!found) return answer(tl::unexpected(found.error()));
  const auto describe = [log =
                             std::make_shared<files::Descriptor>(found->release(), std::uint32_t{S_IFREG})] {
    OrErrno<OpenFileStatus> status = files::refresh(*log).and_then([&] { return files::describe(*log); });
    send_to_server(*log);  // A client that compares its own file must find all that the size counts.
    return status;
  };
  services.agent.workers().run(question.inode, describe, answer);
}

}  // namespace vproc::native
