// `test` and `[`.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/numbers.h"
#include "shell/builtins/builtin.h"
#include "shell/run/expand.h"

namespace vproc::shell {
namespace {

using Words = std::span<const Text>;
constexpr int max_nesting = 500;

std::int64_t integer(std::string_view operand) {
  std::string_view text = operand;
  while (!text.empty() && is_ifs_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_ifs_blank(text.back())) text.remove_suffix(1);
  if (text.size() > 1 && text[0] == '+' && is_digit(text[1])) text.remove_prefix(1);
  const auto value = parse_number<std::int64_t>(text);
  if (!value) raise_error("Illegal number: {}", operand);
  return *value;
}

bool is_unary(std::string_view word) {
  return word.size() == 2 && word[0] == '-' &&
         std::string_view("bcdefghknprstuwxzGLOS").find(word[1]) != std::string_view::npos;
}

enum class Binary : std::uint8_t {
  same,
  different,
  before,
  after,
  eq,
  ne,
  lt,
  le,
  gt,
  ge,
  newer,
  older,
  same_file
};

std::optional<Binary> as_binary(std::string_view word) {
  constexpr auto spellings = std::to_array<std::string_view>(
      {"=", "!=", "<", ">", "-eq", "-ne", "-lt", "-le", "-gt", "-ge", "-nt", "-ot", "-ef"});
  const auto* found = std::ranges::find(spellings, word);
  return found != spellings.end() ? std::optional(static_cast<Binary>(found - spellings.begin()))
                                  : std::nullopt;
}

class Tester {
 public:
  explicit Tester(Process& process) : process_(process) {}

  // Up to four words have a meaning by their number alone, whatever they look like.
  bool evaluate(Words words) {
    const std::size_t count = words.size();
    if (count <= 1) return count == 1 && !words[0].empty();
    if (count == 3) {
      if (const std::optional<Binary> op = as_binary(words[1])) return binary(words[0], *op, words[2]);
      if (words[1] == "-a") return !words[0].empty() && !words[2].empty();
      if (words[1] == "-o") return !words[0].empty() || !words[2].empty();
    }
    if (count <= 4 && words[0] == "!") return !evaluate(words.subspan(1));
    if ((count == 3 || count == 4) && words[0] == "(" && words.back() == ")")
      return evaluate(words.subspan(1, count - 2));
    rest_ = words;
    const bool result = any_of(0);
    if (!rest_.empty()) raise_error("{}: unexpected operator", rest_.front().view());
    return result;
  }

 private:
  std::string_view take() { return std::exchange(rest_, rest_.subspan(1)).front(); }
  bool accept(std::string_view word) { return !rest_.empty() && rest_.front() == word && take() == word; }

  bool any_of(int depth) {
    bool result = all_of(depth);
    while (accept("-o")) result = all_of(depth) || result;
    return result;
  }

  bool all_of(int depth) {
    bool result = primary(depth);
    while (accept("-a")) result = primary(depth) && result;
    return result;
  }

  bool primary(int depth) {
    if (depth > max_nesting) raise_error("nested too deeply");
    if (rest_.empty()) return false;
    if (const std::optional<Binary> op = rest_.size() > 2 ? as_binary(rest_[1]) : std::nullopt) {
      const Words words = std::exchange(rest_, rest_.subspan(3));
      return binary(words[0], *op, words[2]);
    }
    const std::string_view word = take();
    if (rest_.empty()) return !word.empty();
    if (word == "!") return !primary(depth + 1);
    if (is_unary(word)) return unary(word[1], take());
    if (word != "(") return !word.empty();
    const bool result = any_of(depth + 1);
    if (!accept(")")) raise_error("closing paren expected");
    return result;
  }

  bool unary(char op, std::string_view operand) {
    switch (op) {
      case 'n': return !operand.empty();
      case 'z': return operand.empty();
      case 'r': return process_.can_access(operand, R_OK);
      case 'w': return process_.can_access(operand, W_OK);
      case 'x': return process_.can_access(operand, X_OK);
      case 't': {
        const Stream& stream = process_.state.descriptors.get(
            static_cast<int>(std::clamp<std::int64_t>(integer(operand), -1, INT_MAX)));
        return stream != nullptr && stream->is_terminal();
      }
      default: break;
    }
    const Answer& answer = process_.stat(operand, op != 'h' && op != 'L');
    return answer.error == 0 && has_property(answer.status, op);
  }

  bool has_property(const FileStatus& file, char op) const {
    switch (op) {
      case 'b': return S_ISBLK(file.mode);
      case 'c': return S_ISCHR(file.mode);
      case 'd': return S_ISDIR(file.mode);
      case 'f': return S_ISREG(file.mode);
      case 'h':
      case 'L': return S_ISLNK(file.mode);
      case 'p': return S_ISFIFO(file.mode);
      case 'S': return S_ISSOCK(file.mode);
      case 'g': return (file.mode & S_ISGID) != 0;
      case 'u': return (file.mode & S_ISUID) != 0;
      case 'k': return (file.mode & S_ISVTX) != 0;
      case 's': return file.size > 0;
      case 'O': return Uid{file.uid} == process_.self.job().uid;
      case 'G': return file.gid == process_.self.job().gid;
      default: return true;
    }
  }

  bool binary(std::string_view left, Binary op, std::string_view right) {
    switch (op) {
      case Binary::same: return left == right;
      case Binary::different: return left != right;
      case Binary::before: return left < right;
      case Binary::after: return left > right;
      case Binary::eq: return integer(left) == integer(right);
      case Binary::ne: return integer(left) != integer(right);
      case Binary::lt: return integer(left) < integer(right);
      case Binary::le: return integer(left) <= integer(right);
      case Binary::gt: return integer(left) > integer(right);
      case Binary::ge: return integer(left) >= integer(right);
      case Binary::older: return binary(right, Binary::newer, left);
      default: break;
    }
    const Answer a = process_.stat(left);
    const Answer b = process_.stat(right);
    if (a.error != 0 || b.error != 0) return op == Binary::newer && a.error == 0;
    if (op == Binary::newer) return a.status.modified_ns > b.status.modified_ns;
    if (a.status.inode != b.status.inode) return false;
    if (a.status.device == b.status.device) return true;
    const std::uint64_t device = device_here(left, a.status);
    return device == device_here(right, b.status);
  }

  // A descriptor's file may be open on another machine, which has its own number for that device.
  std::uint64_t device_here(std::string_view path, const FileStatus& status) {
    const Stream file = process_.state.descriptors.get(descriptor_named_by(path).value_or(-1));
    if (file == nullptr) return status.device;
    const auto at_home = decode<OpenFileStatus>(process_.ask([&] { return Io::on_file(file, {}); }).data);
    if (!at_home || !at_home->path.starts_with('/')) return status.device;
    const Answer& named = process_.stat(at_home->path);
    return named.error == 0 && named.status.inode == status.inode ? named.status.device : status.device;
  }

  Process& process_;
  Words rest_;
};

Outcome test(Invocation& call) { return Tester(call.process).evaluate(call.operands) ? 0 : 1; }

Outcome bracket(Invocation& call) {
  if (call.operands.empty() || call.operands.back() != "]") raise_error("missing ]");
  call.operands = call.operands.first(call.operands.size() - 1);
  return test(call);
}

}  // namespace

std::span<const Builtin> test_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table =
      std::to_array<Builtin>({{"test", test, false, 1, own_shell}, {"[", bracket, false, 1, own_shell}});
  return table;
}

}  // namespace vproc::shell
