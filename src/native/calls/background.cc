// Works out whether a program ignores SIGINT only for `&`, in which case Ctrl-C sends it SIGTERM. In doubt it
// keeps its grace. journal/native-signals.md has the shells' habits.
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t longest_script = 1 << 20;  // That is searched for a trap.
constexpr std::size_t largest_dash = 1 << 20;
constexpr std::array<std::uint8_t, 2> as_for_a_child{SIGINT, SIGQUIT};

bool is_in_background(const Process& process) {
  return process.self().disposition(SIGINT) == Disposition::ignored_in_background;
}

void set_in_background(const Process& process, bool is_in) {
  process.self().set_disposition(SIGINT, is_in ? Disposition::ignored_in_background : Disposition::caught);
}

bool runs(const Syscall& call, std::string_view program) {
  return procfs::read_link(call.tracee.tid(), "exe").ends_with(program);
}

// Whether the text has `trap '' ... INT`, in any of the usual spellings.
bool has_ignoring_trap(std::string_view text) {
  for (std::size_t at = text.find("trap"); at != text.npos; at = text.find("trap", at + 1)) {
    std::string command(text.substr(at, 256));
    command.resize(std::min(command.find_first_of(";&|)}#\n"), command.size()));
    std::ranges::replace(command, '\t', ' ');
    std::vector<std::string_view> words = procfs::split(command, ' ');
    std::erase(words, "--");
    if (words.size() < 3 || (words[1] != "''" && words[1] != "\"\"")) continue;
    for (const std::string_view name : std::span(words).subspan(2)) {
      if (parse_signal(name) == SIGINT) return true;
    }
  }
  return false;
}

// A bash that began with SIGINT ignored keeps no note of a trap on it, so only its script can tell. That is
// the first of its arguments that names a file, unless an argument is itself the script.
bool may_ignore_by_trap(const Syscall& call) {
  const pid_t tid = call.tracee.tid();
  return call.tracee.strand().call_on_thread([tid] {
    const std::vector<std::string> arguments = procfs::strings_in(tid, "cmdline");
    if (std::ranges::any_of(arguments, has_ignoring_trap)) return true;
    for (std::size_t i = 1; i < arguments.size(); ++i) {
      const std::string path =
          procfs::path(tid, arguments[i].starts_with('/') ? "root" : "cwd/") + arguments[i];
      struct stat found {};
      if (stat(path.c_str(), &found) != 0 || !S_ISREG(found.st_mode)) continue;
      std::string text(std::min<std::size_t>(found.st_size, longest_script), '\0');
      const RealFd script = RealFd::open(path, O_RDONLY | O_NONBLOCK);
      return ::read(script.get(), text.data(), text.size()) < 0 || has_ignoring_trap(text);
    }
    return false;
  });
}

// The addresses that `lea register, [rip + offset]` gives anywhere in that code.
std::set<Address> addresses_taken_in(const Tracee& tracee, const procfs::Mapping& code) {
  constexpr std::size_t lea_size = 7;
  std::string bytes(std::min(code.size(), largest_dash), '\0');
  std::set<Address> taken;
  if (!tracee.read(code.start, bytes)) return taken;
  for (std::size_t at = 0; at + lea_size <= bytes.size(); ++at) {
    if ((bytes[at] & 0xfb) != 0x48 || bytes[at + 1] != '\x8d' || (bytes[at + 2] & 0xc7) != 5) continue;
    std::int32_t offset = 0;
    std::memcpy(&offset, &bytes[at + 3], sizeof offset);
    taken.insert(code.start + at + lea_size + offset);
  }
  return taken;
}

// dash makes no call to ignore what it ignores already, but it notes the trap in its table: an array with a
// pointer for each signal, here to an empty string that malloc gave. The binary names no symbols, so the
// table is known by its size, which is the distance to the next array whose address the code takes.
bool has_trap_in_table(const Syscall& call) {
  constexpr Address table_size = (max_signal + 1) * sizeof(Address), alignment = 32;
  constexpr Address smallest_chunk = 0x20, chunk_flags = 7;
  const std::string program = procfs::read_link(call.tracee.tid(), "exe");
  const std::vector<procfs::Mapping> mappings = procfs::brief_mappings(call.tracee.tid());
  const auto code = std::ranges::find_if(mappings, [&](const procfs::Mapping& mapping) {
    return mapping.name == program && (mapping.protection & PROT_EXEC) != 0;
  });
  if (code == mappings.end()) return false;
  Address table = 0;
  for (const Address next : addresses_taken_in(call.tracee, *code)) {
    if (next % alignment != 0) continue;  // It is no large array's.
    const Address candidate = std::exchange(table, next);
    if (next - candidate < table_size || next - candidate >= table_size + alignment) continue;
    const Address text = call.tracee.load<Address>(candidate + SIGINT * sizeof(Address)).value_or(0);
    if (text != 0 && call.tracee.load<char>(text) == '\0' &&
        (call.tracee.load<Address>(text - sizeof(Address)).value_or(0) & ~chunk_flags) == smallest_chunk)
      return true;
  }
  return false;
}

void follow_bash(const Syscall& call) {
  Process& process = call.process;
  if (process.traits.is_background_bash) return;
  if (!process.lineage.is_forked && is_in_background(process)) {
    process.traits.is_background_bash = !may_ignore_by_trap(call);
    return set_in_background(process, process.traits.is_background_bash);
  }
  // Every subshell sets an action before it runs any of the script, and only `&` makes it this one.
  const Lineage& lineage = process.lineage;
  set_in_background(process,
                    lineage.is_forked && !lineage.has_set_interrupts && lineage.began_to_ignore_interrupts);
}

void follow_interrupts(const Syscall& call, Address handler) {
  const procfs::ThreadStatus before = procfs::status(call.tracee.tid());
  const bool is_bash = runs(call, "/bash"), ignores = handler == ignoring_handler;
  // bash, `system` and perl change the action only until their wait for a child is over.
  const bool awaits_child = (before.blocked & bit_of(SIGCHLD)) != 0;
  if (is_bash && awaits_child) return;

  Lineage& lineage = call.process.lineage;
  // For `&`, both shells ask for the old action. dash's `trap` does not.
  lineage.began_to_ignore_interrupts = ignores && (before.ignored & bit_of(SIGINT)) == 0 && call.arg(2) != 0;
  if (is_bash) {
    follow_bash(call);
  } else if (!ignores) {
    lineage.ignores_interrupts_again = false;
    set_in_background(call.process, false);
  } else if (is_in_background(call.process) && !runs(call, "/dash") &&
             (!awaits_child || (before.blocked & bit_of(SIGINT)) != 0)) {
    lineage.ignores_interrupts_again = call.arg(2) != 0;
    set_in_background(call.process, false);
  }
  lineage.has_set_interrupts |= handler != default_handler;
}

// The program's own call to ignore SIGINT has turned out to be no choice of its own.
void take_back(Process& process) {
  if (std::exchange(process.lineage.ignores_interrupts_again, false)) set_in_background(process, true);
}

}  // namespace

void follow_action(const Syscall& call, int signal, Address handler) {
  if (signal == SIGINT) follow_interrupts(call, handler);
  auto& last_ignored = call.process.lineage.last_ignored;
  // `if (signal(s, SIG_IGN) != SIG_IGN) signal(s, handler)` only asks what the action is.
  if (handler > ignoring_handler && last_ignored[1] == signal) take_back(call.process);
  const bool is_asking = handler == ignoring_handler && call.arg(2) != 0;
  last_ignored = {last_ignored[1], static_cast<std::uint8_t>(is_asking ? signal : 0)};
}

// `system` ignores both signals, and then spawns its shell.
void note_spawn(const Syscall& call) {
  if (call.process.lineage.last_ignored == as_for_a_child) take_back(call.process);
}

void note_execve(const Syscall& call) {
  Lineage& lineage = call.process.lineage;
  if (!lineage.began_to_ignore_interrupts && !is_in_background(call.process)) return;
  lineage.has_trapped_interrupts = runs(call, "/dash") && has_trap_in_table(call);
}

// A real shell starts a command with `&` by ignoring both signals between its fork and its exec.
void settle_interrupts(Process& process, const Lineage& before) {
  process.traits.is_background_bash = false;
  const bool is_new = before.began_to_ignore_interrupts &&
                      (procfs::status(process.real_pid()).ignored & bit_of(SIGQUIT)) != 0;
  const bool is_again = before.ignores_interrupts_again && before.last_ignored == as_for_a_child;
  if (before.has_trapped_interrupts) {
    set_in_background(process, false);
  } else if (before.is_forked && (is_new || is_again)) {
    set_in_background(process, true);
  }
}

}  // namespace vproc::native::calls
