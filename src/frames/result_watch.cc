#include "frames/result_watch.h"

#include <fmt/core.h>
#include <unistd.h>

#include "vproc/kernel.h"

namespace vproc::frames {

std::optional<OpenFileStatus> ResultWatch::describe(Streams& streams, Vproc& self,
                                                    const Descriptors& descriptors) {
  if (!io_) io_ = Io::on_file(descriptors.get(STDOUT_FILENO), {FileCall::Kind::describe});
  const std::optional<IoResult> result = streams.poll(io_, self);
  if (!result) return std::nullopt;
  return decode<OpenFileStatus>(result->data).value_or(OpenFileStatus{});
}

bool ResultWatch::mark(Streams& streams, Vproc& self, const Descriptors& descriptors, Mark& mark) {
  const Stream& output = descriptors.get(STDOUT_FILENO);
  const bool is_result = self.job().has_result && output != nullptr &&
                         output->kind() == Description::Kind::client && !output->is_terminal() &&
                         !Streams::is_clients_stderr(output);
  if (mark || !is_result || (!io_ && Kernel::is_beside_another_need(self))) return true;
  if (const auto now = describe(streams, self, descriptors)) mark = now->file.size;
  return mark.has_value();
}

bool ResultWatch::check(Streams& streams, Vproc& self, const Descriptors& descriptors, Mark& mark) {
  if (mark && (io_ || !Kernel::is_beside_another_need(self))) {
    const auto now = describe(streams, self, descriptors);
    if (!now) return false;
    if (now->file.size != *mark) {
      self.add_notice(
          {fmt::format("{} holds the output of a need's attempt that was tried again, since its "
                       "streams cannot be put back: redirect inside the job, or use >> for a log",
                       now->path.empty() ? "the job's stdout" : now->path)});
    }
  }
  mark.reset();
  return true;
}

}  // namespace vproc::frames
