// `echo` and `printf`.
#include <cerrno>
#include <cinttypes>

#include "shell/builtins/builtin.h"
#include "shell/escapes.h"

namespace vproc::shell {
namespace {

// A step takes no further operand once it has this much output, or has taken this many.
constexpr std::size_t piece_size = 1 << 20, piece_operands = 1 << 14;

// Decoding costs little for each byte, but more for each backslash.
bool add_decoded(Process& process, std::string_view text, std::string& out) {
  process.check_size(out.size() + text.size());
  if (text.size() > 256) process.effort.add(std::ranges::count(text, '\\') / 2);
  return decode_escapes(text, EscapeStyle::echo, out);
}

Outcome echo(Invocation& call) {
  const bool no_newline = !call.operands.empty() && call.operands.front() == "-n";
  const std::span<const Text> words = call.operands.subspan(no_newline ? 1 : 0);
  std::uint32_t& done = call.process.scratch().progress.done;
  for (const std::uint32_t first = done; done < words.size(); ++done) {
    if (call.out.size() > piece_size || done - first == piece_operands) return Outcome::Kind::again;
    if (done > 0) call.out += ' ';
    if (!add_decoded(call.process, words[done], call.out)) return 0;
  }
  if (!no_newline) call.out += '\n';
  return call.process.scratch().progress.status;
}

class Printer {
 public:
  Printer(Invocation& call, std::span<const Text> arguments)
      : call_(call), out_(call.out), arguments_(arguments) {}

  // The format is used again while there are arguments left, and it takes any. Gives how many arguments
  // are left for another step.
  std::size_t print(std::string_view format) {
    const std::size_t at_first = arguments_.size();
    for (std::size_t before = at_first; print_once(format); before = arguments_.size()) {
      if (arguments_.empty() || arguments_.size() == before) break;
      if (out_.size() > piece_size || at_first - arguments_.size() >= piece_operands)
        return arguments_.size();
    }
    return 0;
  }

 private:
  struct Conversion {
    std::string flags;
    int width = 0, precision = -1;
  };

  // False after \c.
  bool print_once(std::string_view format) {
    call_.process.effort.add(format.size() / 8);
    while (!format.empty()) {
      const char c = format.front();
      format.remove_prefix(1);
      if (c == '\\') {
        decode_escape(format, EscapeStyle::format, out_);
      } else if (c != '%') {
        out_ += c;
      } else if (format.starts_with('%')) {
        out_ += '%';
        format.remove_prefix(1);
      } else if (!convert(format)) {
        return false;
      }
    }
    return true;
  }

  bool convert(std::string_view& format) {
    call_.process.effort.add(8);
    const auto take_span = [&](std::string_view of) {
      const std::string_view span = format.substr(0, format.find_first_not_of(of));
      format.remove_prefix(span.size());
      return span;
    };
    const auto take_size = [&] {
      std::int64_t size = 0;
      if (format.starts_with('*')) {
        format.remove_prefix(1);
        size =
            number<std::intmax_t>([](const char* text, char** end) { return std::strtoimax(text, end, 0); });
      } else if (const std::string_view digits = take_span("0123456789"); !digits.empty()) {
        size = count_operand(digits);
      }
      call_.process.check_size(out_.size() + (size < 0 ? 0 - static_cast<std::size_t>(size) : size));
      return static_cast<int>(size);
    };
    Conversion conversion{std::string(take_span("#-+ 0"))};
    conversion.width = take_size();
    if (format.starts_with('.')) {
      format.remove_prefix(1);
      conversion.precision = take_size();
    }
    if (format.empty()) raise_error("missing format character");
    const char letter = format.front();
    format.remove_prefix(1);
    return emit(conversion, letter);
  }

  bool emit(Conversion conversion, char letter) {
    const auto is_in = [&](std::string_view set) { return set.find(letter) != std::string_view::npos; };
    if (letter == 's') {
      pad(conversion, next());
    } else if (letter == 'b') {
      std::string text;
      const bool goes_on = add_decoded(call_.process, next(), text);
      pad(conversion, text);
      return goes_on;
    } else if (letter == 'c') {
      conversion.precision = 1;
      pad(conversion, std::string(next()) + '\0');
    } else if (is_in("di")) {
      format_number(conversion, "j", letter,
                    number<std::intmax_t>([](auto text, auto end) { return std::strtoimax(text, end, 0); }));
    } else if (is_in("ouxX")) {
      format_number(conversion, "j", letter,
                    number<std::uintmax_t>([](auto text, auto end) { return std::strtoumax(text, end, 0); }));
    } else if (is_in("aAeEfFgG")) {
      format_number(conversion, "", letter,
                    number<double>([](auto text, auto end) { return std::strtod(text, end); }));
    } else {
      raise_error("%{}: invalid directive", letter);
    }
    return true;
  }

  std::string_view next() {
    return arguments_.empty() ? "" : std::exchange(arguments_, arguments_.subspan(1)).front().view();
  }

  template <class T, class Parse>
  T number(Parse parse) {
    const std::string text(next());
    call_.process.effort.add_scan(text.size());
    if (text.starts_with('\'') || text.starts_with('"')) return static_cast<std::uint8_t>(text[1]);
    char* end = nullptr;
    errno = 0;
    const T value = parse(text.c_str(), &end);
    if (errno == ERANGE) {
      call_.warn(fmt::format("{}: {}", text, describe_errno(ERANGE)));
    } else if (*end != '\0') {
      call_.warn(fmt::format("{}: {}", text,
                             end == text.c_str() ? "expected numeric value" : "not completely converted"));
    }
    return value;
  }

  void pad(const Conversion& conversion, std::string_view text) {
    if (conversion.precision >= 0) text = text.substr(0, conversion.precision);
    call_.process.check_size(out_.size() + text.size());
    const std::size_t blanks = std::max<std::ptrdiff_t>(std::abs(conversion.width) - std::ssize(text), 0);
    const bool left = conversion.width < 0 || conversion.flags.find('-') != std::string::npos;
    out_.append(left ? 0 : blanks, ' ').append(text).append(left ? blanks : 0, ' ');
  }

  // The flags and the letter have been checked, so the C library may see them.
  template <class T>
  void format_number(const Conversion& conversion, std::string_view size, char letter, T value) {
    constexpr std::size_t longest_number = 320;
    call_.process.effort.add(std::max(conversion.precision, 0) / 2 + std::abs(conversion.width) / 16);
    const std::string format = fmt::format("%{}*.*{}{}", conversion.flags, size, letter);
    const std::size_t start = out_.size(),
                      room = std::abs(conversion.width) + std::max(conversion.precision, 0) + longest_number;
    out_.resize(start + room);
    const int length =
        std::snprintf(&out_[start], room, format.c_str(), conversion.width, conversion.precision, value);
    out_.resize(start + std::max(length, 0));
    if constexpr (std::is_floating_point_v<T>) call_.process.effort.add(16 + std::clamp(length, 0, 400) / 4);
  }

  Invocation& call_;
  std::string& out_;
  std::span<const Text> arguments_;
};

Outcome printf(Invocation& call) {
  call.skip_options();
  if (call.operands.empty()) raise_error("usage: printf format [arg ...]");
  Progress& progress = call.process.scratch().progress;
  const std::span<const Text> arguments = call.operands.subspan(1);
  require_intact(progress.done <= arguments.size());
  const std::size_t left = Printer(call, arguments.subspan(progress.done)).print(call.operands.front());
  progress.done = arguments.size() - left;
  if (!call.errors.empty()) progress.status = 1;
  if (left > 0) return Outcome::Kind::again;
  return progress.status;
}

}  // namespace

std::span<const Builtin> output_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table =
      std::to_array<Builtin>({{"echo", echo, false, 0, own_shell}, {"printf", printf, false, 0, own_shell}});
  return table;
}

}  // namespace vproc::shell
