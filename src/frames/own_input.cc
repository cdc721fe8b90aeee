#include "frames/own_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace vproc::frames {
namespace {

Io offset_of(const Stream& file) { return Io::seek(file, 0, SEEK_CUR); }
Io seek_to(const Stream& file, std::uint64_t offset) {
  return Io::seek(file, static_cast<std::int64_t>(offset), SEEK_SET);
}

}  // namespace

void OwnInput::go_to(Step step, Io io) {
  step_ = step;
  io_ = std::move(io);
}

bool OwnInput::open(Streams& streams, Vproc& self, Descriptors& descriptors, InputMark& mark) {
  if (mark.is_examined) return true;
  const Stream input = descriptors.get(STDIN_FILENO);
  const bool is_file = input != nullptr && input->is_readable() && S_ISREG(streams.type_of(input)) &&
                       input != descriptors.get(STDOUT_FILENO) && input != descriptors.get(STDERR_FILENO);
  if (is_file && step_ == Step::idle) go_to(Step::finding_start, offset_of(input));
  while (io_) {
    const std::optional<IoResult> result = streams.poll(io_, self);
    if (!result) return false;
    if (result->error != 0) break;
    if (step_ == Step::finding_start) {
      mark.start = result->count;
      go_to(Step::describing, Io::on_file(input, {FileCall::Kind::describe}));
    } else if (step_ == Step::describing) {
      const int flags = decode<OpenFileStatus>(result->data).value_or(OpenFileStatus{}).flags;
      const auto kept = static_cast<std::uint64_t>(flags & (O_ACCMODE | O_APPEND));
      go_to(Step::opening, Io::on_file(input, {.kind = FileCall::Kind::open_anew, .size = kept}));
    } else if (step_ == Step::opening) {
      own_ = result->stream;
      go_to(Step::seeking, seek_to(own_, mark.start));
    } else {
      mark.scripts = input;
      descriptors.set(STDIN_FILENO, own_);
    }
  }
  *this = {};
  mark.is_examined = true;
  return true;
}

std::optional<bool> OwnInput::rewind(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                     const InputMark& mark) {
  if (mark.scripts == nullptr) return true;
  if (!io_) io_ = seek_to(descriptors.get(STDIN_FILENO), mark.start);
  const std::optional<IoResult> result = streams.poll(io_, self);
  if (!result) return std::nullopt;
  return result->error == 0;
}

// The seek is relative, so that a script which reads at that moment is noticed, and is not sent back.
std::optional<bool> OwnInput::hand_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                        InputMark& mark) {
  if (mark.scripts == nullptr) return true;
  if (step_ == Step::idle) go_to(Step::finding_end, offset_of(descriptors.get(STDIN_FILENO)));
  bool is_sound = true;
  while (io_) {
    const std::optional<IoResult> result = streams.poll(io_, self);
    if (!result) return std::nullopt;
    if (result->error != 0) {
      is_sound = mark.scripts->kind() == Description::Kind::client;  // The script has lost that too.
    } else if (step_ == Step::finding_end) {
      end_ = result->count;
      if (end_ > mark.start) go_to(Step::finding_script, offset_of(mark.scripts));
    } else if (step_ == Step::finding_script && result->count == mark.start) {
      go_to(Step::passing_on, Io::seek(mark.scripts, static_cast<std::int64_t>(end_ - mark.start), SEEK_CUR));
    } else {
      is_sound = step_ == Step::passing_on && result->count == end_;
    }
  }
  *this = {};
  mark.scripts = nullptr;
  return is_sound;
}

}  // namespace vproc::frames
