// `umask`, `ulimit` and `times`.
#include <sys/resource.h>

#include <algorithm>
#include <charconv>

#include "base/numbers.h"
#include "shell/builtins/builtin.h"

namespace vproc::shell {
namespace {

// Applies a clause of chmod's notation, such as go-w, to the permissions that a mask allows.
std::optional<std::uint32_t> apply_clause(std::string_view clause, std::uint32_t allowed,
                                          std::uint32_t at_first) {
  constexpr std::string_view classes = "ugoa", permissions = "rwxXst";
  constexpr std::array<std::uint32_t, 6> class_bits{0700, 070, 07, 0777},
      permission_bits{0444, 0222, 0111, 0111};
  std::uint32_t who = 0;
  for (; !clause.empty() && classes.find(clause[0]) != std::string_view::npos; clause.remove_prefix(1)) {
    who |= class_bits[classes.find(clause[0])];
  }
  if (who == 0) who = 0777;
  if (clause.empty()) return std::nullopt;
  while (!clause.empty()) {
    const char op = clause.front();
    const std::string_view letters = clause.substr(1, clause.find_first_of("+-=", 1) - 1);
    clause.remove_prefix(letters.size() + 1);
    std::uint32_t bits = 0;
    for (const char letter : letters) {
      const std::size_t copied = classes.substr(0, 3).find(letter), permission = permissions.find(letter);
      if (copied == permission) return std::nullopt;
      bits |= copied < 3 ? (at_first >> (6 - 3 * copied) & 7) * 0111 : permission_bits[permission];
    }
    if (op != '+' && op != '-' && op != '=') return std::nullopt;
    if (op == '=') allowed &= ~who;
    allowed = op == '-' ? allowed & ~(bits & who) : allowed | (bits & who);
  }
  return allowed;
}

std::uint32_t parse_mask(std::string_view text, std::uint32_t mask) {
  if (!text.empty() && is_digit(text.front())) {
    const auto octal = parse_number<std::uint32_t>(text, 8);
    if (!octal) raise_error("Illegal number: {}", text);
    return *octal & 0777;
  }
  const std::uint32_t at_first = ~mask & 0777;
  for (const std::string_view clause : split(text, ',')) {
    const std::optional<std::uint32_t> allowed = apply_clause(clause, ~mask & 0777, at_first);
    if (!allowed) raise_error("Illegal mode: {}", text);
    mask = ~*allowed & 0777;
  }
  return mask;
}

Outcome umask(Invocation& call) {
  const std::uint32_t mask = call.process.state.settings->umask;
  bool symbolic = false;
  while (call.next_option("S") != 0) symbolic = true;
  if (!call.operands.empty()) {
    call.process.effort.add(call.operands.front().size());
    const std::uint32_t wanted = parse_mask(call.operands.front(), mask);
    unshare(call.process.state.settings).umask = wanted;
  } else if (symbolic) {
    for (int who = 0; who < 3; ++who) {
      call.out.append({"ugo"[who], '='});
      for (int bit = 0; bit < 3; ++bit)
        call.out.append((mask >> (8 - 3 * who - bit) & 1) != 0 ? 0 : 1, "rwx"[bit]);
      call.out += ",,\n"[who];
    }
  } else {
    call.out = fmt::format("{:04o}\n", mask);
  }
  return 0;
}

struct Resource {
  char letter;
  int number;
  std::uint64_t unit;
  std::string_view title;
};
constexpr auto resources = std::to_array<Resource>({
    {'t', RLIMIT_CPU, 1, "time(seconds)"},
    {'f', RLIMIT_FSIZE, 512, "file(blocks)"},
    {'d', RLIMIT_DATA, 1024, "data(kbytes)"},
    {'s', RLIMIT_STACK, 1024, "stack(kbytes)"},
    {'c', RLIMIT_CORE, 512, "coredump(blocks)"},
    {'m', RLIMIT_RSS, 1024, "memory(kbytes)"},
    {'l', RLIMIT_MEMLOCK, 1024, "locked memory(kbytes)"},
    {'p', RLIMIT_NPROC, 1, "process"},
    {'n', RLIMIT_NOFILE, 1, "nofiles"},
    {'v', RLIMIT_AS, 1024, "vmemory(kbytes)"},
    {'w', RLIMIT_LOCKS, 1, "locks"},
    {'r', RLIMIT_RTPRIO, 1, "rtprio"},
});

// What a real program started here would have: the script's own limit, or else the node's.
ResourceLimit limit_of(Process& process, const Resource& resource) {
  const std::vector<ResourceLimit>& own = process.state.settings->limits;
  if (const auto set = std::ranges::find(own, resource.number, &ResourceLimit::resource); set != own.end())
    return *set;
  // A heading, then a line for each resource in order of number.
  const Answer& table = process.ask([] { return Io::load("/proc/self/limits", 8192); });
  const std::vector<std::string_view> lines = split(table.data, '\n');
  const std::string_view line = resource.number + 1 < std::ssize(lines) ? lines[resource.number + 1] : "";
  const auto column = [&](std::size_t start) {
    std::uint64_t value = RLIM_INFINITY;
    if (start < line.size()) std::from_chars(line.begin() + start, line.end(), value);
    return value;
  };
  return {resource.number, column(26), column(47)};
}

void set_limit(Process& process, const Resource& resource, std::string_view text, bool soft, bool hard) {
  std::uint64_t value = RLIM_INFINITY;
  if (text != "unlimited") {
    const auto units = parse_number<std::uint64_t>(text);
    if (!units || __builtin_mul_overflow(*units, resource.unit, &value)) raise_error("bad number");
  }
  ResourceLimit limit = limit_of(process, resource);
  if (hard && value > limit.hard && process.self.job().uid != root_uid)
    raise_error("error setting limit ({})", describe_errno(EPERM));
  if (soft) limit.soft = value;
  if (hard) limit.hard = value;
  if (limit.soft > limit.hard) raise_error("error setting limit ({})", describe_errno(EINVAL));
  std::vector<ResourceLimit>& own = unshare(process.state.settings).limits;
  std::erase_if(own, [&](const ResourceLimit& each) { return each.resource == resource.number; });
  own.push_back(limit);
}

Outcome ulimit(Invocation& call) {
  char chosen = 'f', which = 0;
  bool all = false;
  while (const char option = call.next_option("HSatfdscmlpnvwr")) {
    all = all || option == 'a';
    (option == 'H' || option == 'S' ? which : chosen) = option;
  }
  if (call.operands.size() > (all ? 0 : 1)) raise_error("too many arguments");
  for (const Resource& resource : resources) {
    if (!all && resource.letter != chosen) continue;
    if (!call.operands.empty()) {
      set_limit(call.process, resource, call.operands.front(), which != 'H', which != 'S');
      return 0;
    }
    const ResourceLimit limit = limit_of(call.process, resource);
    const std::uint64_t value = which == 'H' ? limit.hard : limit.soft;
    if (all) call.out += fmt::format("{:<20} ", resource.title);
    call.out += value == RLIM_INFINITY ? "unlimited\n" : fmt::format("{}\n", value / resource.unit);
  }
  return 0;
}

// A shell's own time all counts as the user's.
Outcome times(Invocation& call) {
  const auto show = [](std::uint64_t us) {
    return fmt::format("{}m{}.{:06}s", us / 60'000'000, us / 1'000'000 % 60, us % 1'000'000);
  };
  const Usage& children = call.process.jobs().usage;
  call.out = fmt::format("{} {}\n{} {}\n", show(call.process.state.used_us), show(0), show(children.user_us),
                         show(children.system_us));
  return 0;
}

}  // namespace

std::span<const Builtin> resource_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table = std::to_array<Builtin>({{"umask", umask, false, 8, own_process},
                                                        {"ulimit", ulimit, false, 8, own_process},
                                                        {"times", times, true}});
  return table;
}

}  // namespace vproc::shell
