// `read`.
#include <sys/stat.h>

#include "shell/builtins/builtin.h"
#include "shell/run/expand.h"
#include "shell/run/input.h"

namespace vproc::shell {
namespace {

// A line without its backslashes, which hands out fields from the front.
class Line {
 public:
  Line(std::string_view input, bool raw, const std::bitset<256>& separators) : separators_(separators) {
    for (std::size_t at = 0; at < input.size(); ++at) {
      const bool escaped = !raw && input[at] == '\\';
      if (escaped && ++at == input.size()) break;
      if (input[at] == '\n' || input[at] == '\0') continue;
      text_ += input[at];
      escaped_ += static_cast<char>(escaped);
    }
    end_ = text_.size();
    skip_blanks();
    while (end_ > next_ && is_blank(end_ - 1)) --end_;
  }

  std::string_view field() {
    const std::size_t start = next_;
    while (next_ < end_ && !is_separator(next_)) ++next_;
    const std::string_view result = std::string_view(text_).substr(start, next_ - start);
    skip_blanks();
    if (next_ < end_ && is_separator(next_)) {
      ++next_;
      skip_blanks();
    }
    return result;
  }

  // One field loses the separator after it, but several keep theirs.
  std::string_view rest() {
    const std::size_t start = next_;
    const std::string_view first = field();
    return next_ == end_ ? first : std::string_view(text_).substr(start, end_ - start);
  }

 private:
  bool is_separator(std::size_t at) const {
    return escaped_[at] == 0 && separators_[static_cast<std::uint8_t>(text_[at])];
  }
  bool is_blank(std::size_t at) const { return is_ifs_blank(text_[at]) && is_separator(at); }
  void skip_blanks() {
    while (next_ < end_ && is_blank(next_)) ++next_;
  }

  std::bitset<256> separators_;
  std::string text_, escaped_;
  std::size_t next_ = 0, end_ = 0;
};

bool is_whole_line(std::string_view input, bool raw) {
  if (!input.ends_with('\n')) return false;
  input.remove_suffix(1);
  const std::size_t backslashes = input.size() - (input.find_last_not_of('\\') + 1);
  return raw || backslashes % 2 == 0;
}

Outcome read(Invocation& call) {
  Process& process = call.process;
  Scratch& scratch = process.scratch();
  const Stream& stream = process.state.descriptors.get(0);
  bool raw = false;
  std::string_view prompt;
  while (const char option = call.next_option("p:r")) {
    if (option == 'p') prompt = call.option_value;
    raw = raw || option == 'r';
  }
  if (call.operands.empty()) raise_error("a variable name is needed");
  if (!prompt.empty() && stream != nullptr && stream->is_terminal() &&
      !std::exchange(scratch.progress.waited, true)) {
    call.errors = prompt;
    return Outcome::Kind::again;
  }

  const std::optional<IoResult> result = read_interruptibly(process, stream);
  if (!result) return Outcome::Kind::blocked;
  // A signal ends only a read that would wait on one machine too. Any other goes on after the trap.
  if (result->error == EINTR && (result->may_have_data || S_ISREG(process.services.streams.type_of(stream))))
    throw Interrupted{};
  process.check_size(scratch.input.size() + result->data.size());
  process.burn(result->data.size());
  scratch.input += result->data;
  const bool whole = is_whole_line(scratch.input, raw);
  if (!whole && !result->data.empty()) return Outcome::Kind::again;
  // A failed file must not look like the end of the file, and to `while read` any status would.
  if (result->error == EIO || is_no_answer(result->error)) {
    scratch.input.clear();
    require_answer(result->error);
    throw ShellError{.message = std::string(describe_errno(EIO)), .is_fatal = !stream->is_terminal()};
  }

  Line line(scratch.input, raw, field_separators(process));
  process.burn(scratch.input.size());
  scratch.input.clear();
  for (const Text& variable : call.operands) {
    process.assign(name_operand(variable),
                   Text(&variable == &call.operands.back() ? line.rest() : line.field()));
  }
  return whole ? 0 : 1;
}

}  // namespace

std::span<const Builtin> input_builtins() {
  static constexpr auto table = std::to_array<Builtin>({{"read", read}});
  return table;
}

}  // namespace vproc::shell
