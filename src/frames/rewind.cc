#include "frames/rewind.h"

#include <sys/stat.h>
#include <unistd.h>

namespace vproc::frames {
namespace {

// Other outputs than stdout are logs, and so is the job's own.
bool is_watched(const Streams& streams, const Descriptors& descriptors, const Descriptors::Entry& entry) {
  const auto& [fd, stream] = entry;
  if (!S_ISREG(streams.type_of(stream)) || !stream->is_writable() ||
      stream->kind() == Description::Kind::client)
    return false;
  if (fd == STDOUT_FILENO) return true;
  return stream->is_readable() && stream != descriptors.get(STDOUT_FILENO) &&
         stream != descriptors.get(STDERR_FILENO);
}

constexpr std::uint64_t nothing = UINT64_MAX;

// Gives `nothing` if the file is to stay as it is, and no value if it cannot be put back.
std::optional<std::uint64_t> bytes_to_undo(const Streams& streams, const StreamMark& mark,
                                           const IoResult& now) {
  if (now.error != 0 || !mark.is_known) return std::nullopt;
  if (mark.fd != STDOUT_FILENO) {
    const bool is_as_it_was = now.data == mark.use && now.count == mark.offset;
    return is_as_it_was ? std::optional(nothing) : std::nullopt;
  }
  const Streams::UseBetween use = streams.use_between(mark.use, now.data, mark.attempt);
  const std::uint64_t used = mark.has_attempt_moved || !mark.was_attempt_lost ? use.by_all : use.by_dead;
  if (use.is_blind && !mark.was_attempt_lost) return std::nullopt;
  if (used == 0 && (!mark.has_attempt_moved || now.count == mark.offset)) return nothing;
  return use.is_shared ? nothing : used;  // Another's output is there too, and stays.
}

FileStatus status_in(const IoResult& described) {
  return decode<OpenFileStatus>(described.data).value_or(OpenFileStatus{}).file;
}

}  // namespace

// Gives a StreamMark's offset as `count`, and its use as `data`. Stdin's offset is OwnInput's affair.
std::optional<IoResult> Rewind::look(Streams& streams, Vproc& self, const Descriptors& descriptors, int fd) {
  const Stream& file = descriptors.get(fd);
  if (!offset_) {
    if (!io_) io_ = Io::mark(file);
    std::optional<IoResult> marked = streams.poll(io_, self);
    if (!marked || marked->error != 0 || fd == STDOUT_FILENO) return marked;
    offset_ = fd == STDIN_FILENO ? 0 : marked->count;
    io_ = Io::on_file(file, {FileCall::Kind::describe});
  }
  std::optional<IoResult> described = streams.poll(io_, self);
  if (!described) return std::nullopt;
  const FileStatus status = status_in(*described);
  described->count = *std::exchange(offset_, std::nullopt);
  described->data = encode(std::pair(status.size, status.size == 0 ? 0 : status.modified_ns));
  return described;
}

bool Rewind::mark(Streams& streams, Vproc& self, const Descriptors& descriptors,
                  std::vector<StreamMark>& marks) {
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    if ((!marks.empty() && entry.fd <= marks.back().fd) || !is_watched(streams, descriptors, entry)) continue;
    std::optional<IoResult> result = look(streams, self, descriptors, entry.fd);
    if (!result) return false;
    marks.push_back({entry.fd, result->error == 0, result->count, std::move(result->data)});
  }
  return true;
}

std::optional<bool> Rewind::put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                     std::vector<StreamMark>& marks) {
  while (!marks.empty()) {
    const StreamMark& mark = marks.back();
    const std::optional<IoResult> result =
        step_ == Step::looking ? look(streams, self, descriptors, mark.fd) : streams.poll(io_, self);
    if (!result) return std::nullopt;
    if (result->error != 0 || !take_answer(streams, descriptors, mark, *result)) return false;
    if (step_ == Step::looking) marks.pop_back();
  }
  return true;
}

std::optional<bool> Rewind::could_put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                           const std::vector<StreamMark>& marks) {
  bool could = true;
  for (checked_ = checked_.value_or(0); could && *checked_ < marks.size(); ++*checked_) {
    const StreamMark& mark = marks[*checked_];
    const std::optional<IoResult> now = look(streams, self, descriptors, mark.fd);
    if (!now) return std::nullopt;
    could = bytes_to_undo(streams, mark, *now).has_value();
  }
  checked_.reset();
  return could;
}

// A detached job's log is everybody's, and is never cut back.
void Rewind::keep_count(const Streams& streams, const Descriptors& descriptors) {
  const Stream& output = descriptors.get(STDOUT_FILENO);
  if (output != nullptr && is_watched(streams, descriptors, {STDOUT_FILENO, output}) &&
      !Streams::is_jobs_own(output))
    output->keep_count();
}

// False if the file cannot be put back. It may start another call.
bool Rewind::take_answer(const Streams& streams, const Descriptors& descriptors, const StreamMark& mark,
                         const IoResult& result) {
  const Stream& stream = descriptors.get(mark.fd);
  const Stream& errors = descriptors.get(STDERR_FILENO);
  switch (std::exchange(step_, Step::looking)) {
    case Step::looking: {
      const std::optional<std::uint64_t> used = bytes_to_undo(streams, mark, result);
      if (!used || *used == nothing) return used.has_value();
      io_ = Io::on_file(stream, {FileCall::Kind::take_back, mark.offset, mark.offset + *used});
      step_ = Step::putting_back;
      return true;
    }
    case Step::putting_back:
      if (result.data != FileCall::is_longer)
        return !mark.has_attempt_moved || result.data != FileCall::has_more_in_it;
      // The attempt may have sized its result, or written a later part first. Only a log may stay as it is,
      // and it is known by stderr's being another opening of it.
      if (mark.has_attempt_moved || !errors || errors == stream || streams.type_of(errors) != S_IFREG)
        return false;
      io_ = Io::on_file(stream, {});
      step_ = Step::describing_stdout;
      return true;
    case Step::describing_stdout:
      stdout_ = status_in(result);
      io_ = Io::on_file(errors, {});
      step_ = Step::describing_stderr;
      return true;
    case Step::describing_stderr: {
      const FileStatus found = status_in(result);
      return found.inode != 0 && found.inode == stdout_.inode && found.device == stdout_.device;
    }
  }
  return false;
}

}  // namespace vproc::frames
