#include "shell/rewind.h"

#include <sys/stat.h>
#include <unistd.h>

namespace vproc::shell {
namespace {

// Other pipes may be a job server's or a semaphore's, and other outputs are logs.
bool is_watched(const Streams& streams, const Descriptors::Entry& entry) {
  const std::uint32_t type = streams.type_of(entry.stream);
  if (entry.fd == STDIN_FILENO) return entry.stream->is_readable() && (type == S_IFREG || type == S_IFIFO);
  return type == S_IFREG && (entry.fd == STDOUT_FILENO || !entry.stream->is_writable());
}

}  // namespace

bool Rewind::mark(Streams& streams, Vproc& self, const Descriptors& descriptors,
                  std::vector<StreamMark>& marks) {
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    if ((!marks.empty() && entry.fd <= marks.back().fd) || !is_watched(streams, entry)) continue;
    if (!io_) io_ = Io::mark(entry.stream);
    std::optional<IoResult> result = streams.poll(io_, self);
    if (!result) return false;
    marks.push_back({entry.fd, result->error == 0, result->count, std::move(result->data)});
  }
  return true;
}

std::optional<bool> Rewind::put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                     std::vector<StreamMark>& marks) {
  while (!marks.empty()) {
    const StreamMark& mark = marks.back();
    const Stream& stream = descriptors.get(mark.fd);
    if (!io_) io_ = Io::mark(stream);
    const std::optional<IoResult> result = streams.poll(io_, self);
    if (!result) return std::nullopt;
    if (result->error != 0 || !mark.is_known) return false;
    const Streams::UseBetween use = std::exchange(is_putting_back_, false)
                                        ? Streams::UseBetween{}
                                        : streams.use_between(mark.use, result->data, mark.attempt);
    if (use.by_dead == 0) {
      if (use.by_living != 0 && mark.fd == STDIN_FILENO) return false;  // The attempt may have moved since.
      marks.pop_back();
      continue;
    }
    if (streams.type_of(stream) != S_IFREG) return false;
    const bool is_input = mark.fd == STDIN_FILENO || !stream->is_writable();
    if (use.is_shared) {
      if (is_input) return false;
      marks.pop_back();  // Another's output is there too, and stays.
      continue;
    }
    is_putting_back_ = true;
    if (is_input) {
      io_ = Io::seek(stream, static_cast<std::int64_t>(mark.offset), SEEK_SET);
    } else {
      io_ = Io::on_file(stream, {FileCall::Kind::take_back, mark.offset, mark.offset + use.by_dead});
    }
  }
  return true;
}

}  // namespace vproc::shell
