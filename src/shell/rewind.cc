#include "shell/rewind.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "streams/marks.h"

namespace vproc::shell {
namespace {

// An opening that a real program made has no path to tell it by.
bool also_writes_to(const Descriptors& descriptors, const Stream& fifo) {
  const std::string_view path = Streams::path_of(fifo);
  return path.starts_with('/') && std::ranges::any_of(descriptors.entries(), [&](const auto& other) {
           return other.stream->is_writable() && Streams::path_of(other.stream) == path;
         });
}

// Other outputs than stdout are logs. A FIFO that is open both ways is a job server's or a semaphore's. What
// is read from a socket can be counted only on stdin, and for an end of a pair, which stands for a pipe.
bool is_watched(const Streams& streams, const Descriptors& descriptors, const Descriptors::Entry& entry) {
  const Stream& stream = entry.stream;
  const std::uint32_t type = streams.type_of(stream);
  if (entry.fd != STDIN_FILENO && stream->kind() == Description::Kind::client && stream->is_writable())
    return false;  // The job's own output is a log too.
  if (entry.fd == STDIN_FILENO) {
    const bool is_only_input =
        std::ranges::count(descriptors.entries(), stream, &Descriptors::Entry::stream) == 1;
    return stream->is_readable() && (type == S_IFREG || type == S_IFIFO ||
                                     (Streams::path_of(stream) == streams::paired_socket && is_only_input));
  }
  if (type == S_IFREG && (entry.fd == STDOUT_FILENO || !stream->is_writable())) return true;
  if (!stream->is_readable() || entry.fd <= STDERR_FILENO) return false;
  if (type == S_IFREG)
    return stream != descriptors.get(STDOUT_FILENO) && stream != descriptors.get(STDERR_FILENO);
  if (stream->kind() == Description::Kind::pipe) return !holds_write_end(descriptors, stream);
  return type == S_IFIFO && !stream->is_writable() && stream->kind() != Description::Kind::withheld &&
         !also_writes_to(descriptors, stream);
}

bool is_input(int fd, const Stream& stream) { return fd != STDOUT_FILENO || !stream->is_writable(); }

constexpr std::uint64_t nothing = UINT64_MAX;

// Gives `nothing` if the stream is to stay as it is, and no value if it cannot be put back.
std::optional<std::uint64_t> bytes_to_undo(const Streams& streams, const Stream& stream,
                                           const StreamMark& mark, const IoResult& now) {
  const auto nothing_if = [](bool is_sound) { return is_sound ? std::optional(nothing) : std::nullopt; };
  if (now.data.empty() && !mark.use.empty())
    return std::nullopt;  // A client has left, and its count with it.
  const Streams::UseBetween use = streams.use_between(mark.use, now.data, mark.attempt);
  const bool is_file = streams.type_of(stream) == S_IFREG, is_read = is_input(mark.fd, stream);
  const std::uint64_t used = mark.has_attempt_moved || !mark.was_attempt_lost ? use.by_all : use.by_dead;
  // An attempt is lent no pipe on the node where it began, so until it moves such loans are to others.
  const bool is_opening = is_file || stream->kind() == Description::Kind::file;
  if (use.is_blind && (is_opening ? !mark.was_attempt_lost : mark.has_attempt_moved)) return std::nullopt;
  if (mark.has_attempt_moved) {
    if (!is_file) return nothing_if(used == 0);
    if (now.count == mark.offset && (is_read || used == 0)) return nothing;
    if (is_read && now.count != mark.offset + used) return std::nullopt;
  } else if (used == 0) {
    const bool has_stayed = mark.was_attempt_lost ? use.by_living == 0 : !is_file || now.count == mark.offset;
    return nothing_if(has_stayed || mark.fd != STDIN_FILENO);
  }
  if (!is_file) return std::nullopt;
  if (use.is_shared) return nothing_if(!is_read);  // Another's output is there too, and stays.
  // A real program that had the file before the attempt began reads it through the kernel, uncounted.
  if (!stream->is_writable() && use.advance &&
      static_cast<std::int64_t>(now.count - mark.offset) > *use.advance)
    return std::nullopt;
  return used;
}

FileStatus status_in(const IoResult& described) {
  return decode<OpenFileStatus>(described.data).value_or(OpenFileStatus{}).file;
}

}  // namespace

bool holds_write_end(const Descriptors& descriptors, const Stream& pipe) {
  return std::ranges::any_of(descriptors.entries(), [&](const Descriptors::Entry& other) {
    return other.stream->is_writable() && Streams::pipe_number(other.stream) == Streams::pipe_number(pipe);
  });
}

bool Rewind::mark(Streams& streams, Vproc& self, const Descriptors& descriptors,
                  std::vector<StreamMark>& marks) {
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    if ((!marks.empty() && entry.fd <= marks.back().fd) || !is_watched(streams, descriptors, entry)) continue;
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
    if (result->error != 0 || !mark.is_known || !take_answer(streams, descriptors, mark, *result))
      return false;
    if (step_ == Step::looking) marks.pop_back();
  }
  return true;
}

std::optional<bool> Rewind::could_put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                           const std::vector<StreamMark>& marks) {
  bool could = true;
  for (checked_ = checked_.value_or(0); could && *checked_ < marks.size(); ++*checked_) {
    const StreamMark& mark = marks[*checked_];
    const Stream& stream = descriptors.get(mark.fd);
    if (!io_) io_ = Io::mark(stream);
    const std::optional<IoResult> now = streams.poll(io_, self);
    if (!now) return std::nullopt;
    could = now->error == 0 && mark.is_known && bytes_to_undo(streams, stream, mark, *now);
  }
  checked_.reset();
  return could;
}

// A detached job's log is everybody's, and is never cut back.
void Rewind::keep_count(const Streams& streams, const Descriptors& descriptors) {
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    const Stream& stream = entry.stream;
    if (!is_watched(streams, descriptors, entry) || stream->kind() == Description::Kind::client) continue;
    if (is_input(entry.fd, stream) || !Streams::is_jobs_own(stream)) stream->keep_count();
    if (S_ISSOCK(streams.type_of(stream))) stream->keep_count_everywhere();
  }
}

// False if the stream cannot be put back. It may start another call.
bool Rewind::take_answer(const Streams& streams, const Descriptors& descriptors, const StreamMark& mark,
                         const IoResult& result) {
  const Stream& stream = descriptors.get(mark.fd);
  const Stream& errors = descriptors.get(STDERR_FILENO);
  switch (std::exchange(step_, Step::looking)) {
    case Step::looking: return begin_putting_back(streams, stream, mark, result);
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

// False if it cannot be done. It starts no call if there is nothing to do.
bool Rewind::begin_putting_back(const Streams& streams, const Stream& stream, const StreamMark& mark,
                                const IoResult& now) {
  const std::optional<std::uint64_t> used = bytes_to_undo(streams, stream, mark, now);
  if (!used || *used == nothing) return used.has_value();
  step_ = Step::putting_back;
  if (is_input(mark.fd, stream)) {
    io_ = Io::seek(stream, static_cast<std::int64_t>(mark.offset), SEEK_SET);
  } else {
    io_ = Io::on_file(stream, {FileCall::Kind::take_back, mark.offset, mark.offset + *used});
  }
  return true;
}

}  // namespace vproc::shell
