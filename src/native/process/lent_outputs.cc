#include "native/process/lent_outputs.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "native/process/process.h"

namespace vproc::native {

// The kernel gives us the descriptor only if our user may trace the client.
int LentOutputs::find(const Stream& stream, Borrower borrower) {
  const bridge::Loan& loan = RemoteStreams::loan_of(stream);
  const std::optional<ClientsOutput> offer = loan.clients_output;
  if (!offer || are_recalled_ || (offer->may_stall && borrower != Borrower::busy)) return -1;
  if (std::exchange(grantor_, loan.grantor) != loan.grantor) {
    for (auto& [number, output] : outputs_) output.stream = nullptr;
  }
  if (!outputs_.contains(offer->descriptor)) {
    RealFd copy = RealFd::borrow(offer->client, offer->descriptor);
    const auto inode = copy ? procfs::inode_behind(procfs::self, copy.get()) : std::nullopt;
    if (!inode || inode->type != S_IFREG || inode->number != offer->inode) return -1;
    outputs_[offer->descriptor].file = std::make_shared<files::Descriptor>(copy.release(), inode->type);
  }
  Output& output = outputs_[offer->descriptor];
  output.stream = stream;
  if ((fcntl(output.file->fd(), F_GETFL) & O_APPEND) != 0) return -1;
  return output.file->fd();
}

void LentOutputs::note_holder(Process& program) const {
  program.traits.outputs = OutputState::lent;
  if (are_recalled_) recall_from(program);
}

// After `2>&1` the two are one opening, and only the number tells which was meant.
Stream LentOutputs::stream_behind(pid_t tid, int fd) const {
  Stream found;
  for (const auto& [number, output] : outputs_) {
    if (output.stream != nullptr && (found == nullptr || number == fd) &&
        syscall(SYS_kcmp, getpid(), tid, KCMP_FILE, output.file->fd(), fd) == 0)
      found = output.stream;
  }
  return found;
}

void LentOutputs::recall_from(Process& program) {
  if (program.traits.outputs != OutputState::lent) return;
  program.traits.outputs = OutputState::recalled;
  if (program.is_starting() || !program.is_running()) return;
  for (const auto& thread : program.threads()) {
    if (!thread->is_in_hand()) thread->hold();
  }
}

// A log's keeper on another machine must find all that the programs have written.
void LentOutputs::on(const bridge::RecallOutputs& /*recall*/) {
  are_recalled_ = true;
  for (const auto& [self, program] : services_.processes) recall_from(*program);
  std::vector<std::shared_ptr<files::Descriptor>> all;
  for (const auto& [number, output] : outputs_) all.push_back(output.file);
  const auto flush = [all]() -> OrErrno<bool> {
    for (const auto& file : all) {
      if (const OrErrno<void> flushed = file->flush(); !flushed) return tl::unexpected(flushed.error());
    }
    return true;
  };
  services_.agent.workers().run(std::hash<const void*>()(this), flush,
                                [&channel = services_.agent.channel()](const OrErrno<bool>& flushed) {
                                  if (!flushed) channel.send(files::BytesRefused{flushed.error()});
                                  channel.send(bridge::OutputsRecalled{});
                                });
}

}  // namespace vproc::native
