// Works out whether a program ignores SIGINT only for `&`, in which case Ctrl-C sends it SIGTERM. In doubt it
// keeps its grace. journal/native-signals.md has the shells' habits.
#include <elf.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <bit>
#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/exports.h"

namespace vproc::native::calls {
namespace {

using Shell = BackgroundShell::Kind;
using LikeSystem = InterruptHistory::LikeSystem;

constexpr std::size_t largest_dash = 1 << 20, largest_bash = 16 << 20;
constexpr std::size_t branch_size = 5;
// rt_sigaction for the function's argument, with an action that no program could mean and that the kernel
// would refuse. It changes only registers that any function may.
constexpr Address action_of_report = 1;
constexpr std::string_view report_of_trap =
    "\x6a\x0d\x58"  // push $SYS_rt_sigaction; pop %rax
    "\x6a\x01\x5e"  // push $action_of_report; pop %rsi
    "\x45\x31\xc9"  // xor %r9d, %r9d, lest it hold the filter's free pass
    "\x0f\x05";     // syscall
constexpr std::array<std::uint8_t, 2> as_for_a_child{SIGINT, SIGQUIT};

bool is_in_background(const Process& process) {
  return process.self().disposition(SIGINT) == Disposition::ignored_in_background;
}

void set_in_background(const Process& process, bool is_in) {
  process.self().set_disposition(SIGINT, is_in ? Disposition::ignored_in_background : Disposition::caught);
}

bool runs(const Syscall& call, std::string_view program) { return call.process.binary().ends_with(program); }

// Only these have an `&`. Some carry a version in their names.
bool runs_shell(const Syscall& call) {
  constexpr std::array shells{"sh",   "ash",  "bash", "busybox", "dash", "ksh",
                              "lksh", "mksh", "posh", "yash",    "zsh"};
  const std::string& path = call.process.binary();
  const std::string name = path.substr(path.rfind('/') + 1);
  return std::ranges::count(shells, name.substr(0, name.find_first_of("0123456789-. "))) != 0;
}

// Changes to a program's code, each at a distance from its entry point, in the order in which to make them.
using Patches = std::vector<std::pair<std::int64_t, std::string>>;

// A call or a jump, as it is written at `from`.
std::string branch(char opcode, Address from, Address to) {
  const auto distance =
      std::bit_cast<std::array<char, 4>>(static_cast<std::int32_t>(to - from - branch_size));
  return opcode + std::string(distance.begin(), distance.end());
}

// bash calls `ignore_signal` for `trap ''`, and for nothing else. Each such call is led through a detour in
// the unused end of the code's last page. Empty if the function, a call of it or that room is missing.
Patches plan_detour(std::string_view program) {
  constexpr char call_opcode = '\xe8', jump_opcode = '\xe9';
  const auto header = part_of<Elf64_Ehdr>(program, 0);
  const Address function = find_export(program, "ignore_signal");
  Patches patches;
  for (std::size_t i = 0; i < header.e_phnum; ++i) {
    const auto code = part_of<Elf64_Phdr>(program, header.e_phoff + i * sizeof(Elf64_Phdr));
    if (code.p_type != PT_LOAD || (code.p_flags & PF_X) == 0 || function - code.p_vaddr >= code.p_filesz)
      continue;
    const Address detour = code.p_vaddr + code.p_memsz;
    const std::string body =
        std::string(report_of_trap) + branch(jump_opcode, detour + report_of_trap.size(), function);
    if ((detour - 1) / page_size != (detour + body.size() - 1) / page_size) break;
    const std::string_view text = program.substr(std::min(code.p_offset, program.size()), code.p_filesz);
    for (std::size_t at = 0; at < text.size(); ++at) {
      const Address from = code.p_vaddr + at;
      if ((text[at] != call_opcode && text[at] != jump_opcode) ||
          !text.substr(at).starts_with(branch(text[at], from, function)))
        continue;
      if (patches.empty()) patches.emplace_back(detour - header.e_entry, body);
      patches.emplace_back(from - header.e_entry, branch(text[at], from, detour));
    }
  }
  return patches;
}

Patches find_patches(const Syscall& call) {
  using Version = std::tuple<dev_t, ino_t, off_t, time_t>;
  static std::pair<Version, Patches> last;
  const auto found = std::make_shared<decltype(last)>(last);
  const bool has_looked = call.tracee.strand().call_on_thread([tid = call.tracee.tid(), found] {
    const RealFd file = RealFd::open(procfs::path(tid, "exe"), O_RDONLY);
    struct stat status {};
    if (fstat(file.get(), &status) != 0) return false;
    const Version version{status.st_dev, status.st_ino, status.st_size, status.st_ctime};
    if (version == found->first) return true;
    std::string program(std::min<std::size_t>(status.st_size, largest_bash), '\0');
    if (::read(file.get(), program.data(), program.size()) != std::ssize(program)) return false;
    *found = {version, plan_detour(program)};
    return true;
  });
  if (!has_looked) return {};
  last = *found;
  return found->second;
}

Detour find_detour(const Syscall& call) {
  const Patches patches = find_patches(call);
  const Address entry = entry_point_of(call.tracee.tid());
  Detour detour;
  if (entry == 0) return detour;
  for (const auto& [distance, bytes] : patches) detour.emplace_back(entry + distance, bytes);
  return detour;
}

// A bash that began with SIGINT ignored makes no call for a trap on it, and keeps no note of one. So it is
// made to make one. Its forks inherit the change, and a move carries it like any other to its memory.
bool watch_for_trap(const Syscall& call) {
  bool& reports_traps = call.process.traits.background_shell.reports_traps;
  if (reports_traps) return true;
  const auto detour = call.process.detour ? call.process.detour : std::make_shared<Detour>();
  if (detour->empty()) *detour = find_detour(call);
  const RealFd memory = RealFd::open(procfs::path(call.tracee.tid(), "mem"), O_WRONLY);
  reports_traps = !detour->empty() && std::ranges::all_of(*detour, [&](const auto& patch) {
    const auto& [address, bytes] = patch;
    return pwrite(memory.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) == std::ssize(bytes);
  });
  return reports_traps;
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
// Empty if there is no such array.
std::optional<bool> has_trap_in_table(const Tracee& tracee) {
  constexpr Address table_size = (max_signal + 1) * sizeof(Address), alignment = 32;
  constexpr Address smallest_chunk = 0x20, chunk_flags = 7;
  const std::string program = procfs::read_link(tracee.tid(), "exe");
  const std::vector<procfs::Mapping> mappings = procfs::brief_mappings(tracee.tid());
  const auto code = std::ranges::find_if(mappings, [&](const procfs::Mapping& mapping) {
    return mapping.name == program && (mapping.protection & PROT_EXEC) != 0;
  });
  if (code == mappings.end()) return std::nullopt;
  std::optional<bool> has_trap;
  Address table = 0;
  for (const Address next : addresses_taken_in(tracee, *code)) {
    if (next % alignment != 0) continue;  // It is no large array's.
    const Address candidate = std::exchange(table, next);
    if (next - candidate < table_size || next - candidate >= table_size + alignment) continue;
    has_trap = false;
    const Address text = tracee.load<Address>(candidate + SIGINT * sizeof(Address)).value_or(0);
    if (text != 0 && tracee.load<char>(text) == '\0' &&
        (tracee.load<Address>(text - sizeof(Address)).value_or(0) & ~chunk_flags) == smallest_chunk)
      return true;
  }
  return has_trap;
}

void follow_bash(const Syscall& call, bool ignores) {
  Process& process = call.process;
  const Lineage& lineage = process.lineage;
  // Every subshell sets an action before it runs any of the script, and only `&` makes it this one.
  const bool has_begun = lineage.is_forked ? !lineage.interrupts.has_set && lineage.interrupts.began_to_ignore
                                           : is_in_background(process);
  if (has_begun) process.traits.background_shell.kind = watch_for_trap(call) ? Shell::bash : Shell::none;
  set_in_background(process, ignores && process.traits.background_shell.is_bash());
}

// bash, `system` and perl change the action only until their wait for a child is over.
bool awaits_child(const procfs::ThreadStatus& status) { return (status.blocked & bit_of(SIGCHLD)) != 0; }

void follow_interrupts(const Syscall& call, Address handler, const procfs::ThreadStatus& before) {
  const bool is_bash = runs(call, "/bash"), ignores = handler == ignoring_handler;
  if (is_bash && awaits_child(before) && !(ignores && call.process.traits.background_shell.is_bash())) return;

  Lineage& lineage = call.process.lineage;
  lineage.interrupts.is_by_shell = runs_shell(call);
  // For `&`, both shells ask for the old action. dash's `trap` does not.
  lineage.interrupts.began_to_ignore = ignores && (before.ignored & bit_of(SIGINT)) == 0 && call.arg(2) != 0;
  if (is_bash) {
    follow_bash(call, ignores);
  } else if (!ignores) {
    lineage.interrupts.ignores_again = false;
    call.process.traits.background_shell.kind = Shell::none;
    set_in_background(call.process, false);
  } else if (is_in_background(call.process) &&
             (!awaits_child(before) || (before.blocked & bit_of(SIGINT)) != 0)) {
    lineage.interrupts.ignores_again = call.arg(2) != 0;
    set_in_background(call.process, false);
  } else {
    lineage.interrupts.ignores_again = false;  // An earlier call was its own choice, whatever this one is.
  }
  lineage.interrupts.has_set |= handler != default_handler;
}

// The program's own call to ignore SIGINT has turned out to be no choice of its own.
void take_back(Process& process) {
  if (std::exchange(process.lineage.interrupts.ignores_again, false)) set_in_background(process, true);
}

// Only dash's table can tell what it is owed. So it is sent SIGINT, and the table is read then.
void follow_dash(const Syscall& call, int signal, Address handler) {
  Process& process = call.process;
  const bool is_new = signal == SIGQUIT && handler == ignoring_handler && process.lineage.is_forked &&
                      process.lineage.interrupts.began_to_ignore;
  if ((!is_new && !is_in_background(process)) || !runs(call, "/dash")) return;
  process.traits.background_shell.kind = Shell::dash;
  set_in_background(process, false);
}

}  // namespace

// A program gets SIGTERM until its new action is in force, or it would ignore the SIGINT that came instead.
// It goes on only once the daemon knows.
Task follow_action(Syscall& call, int signal, Address handler) {
  follow_dash(call, signal, handler);
  if (signal == SIGINT) {
    const Traits& traits = call.process.traits;
    const procfs::ThreadStatus before = procfs::status(call.tracee.tid());
    const bool is_bashs_habit =
        traits.background_shell.is_bash() && (handler == ignoring_handler || awaits_child(before));
    const bool may_leave =
        (is_in_background(call.process) || traits.background_shell.is_dash()) && !is_bashs_habit;
    if (may_leave && call.was_asked()) {
      call.thread.wants_trap = true;
      co_return call.restart();
    }
    if (may_leave) co_await call.run();
    follow_interrupts(call, handler, before);
    if (may_leave) call.self.confirm_handling();
  }
  auto& last_ignored = call.process.lineage.interrupts.last_ignored;
  // `if (signal(s, SIG_IGN) != SIG_IGN) signal(s, handler)` only asks what the action is.
  if (handler > ignoring_handler && last_ignored[1] == signal) take_back(call.process);
  const bool is_asking = handler == ignoring_handler && call.arg(2) != 0;
  last_ignored = {last_ignored[1], static_cast<std::uint8_t>(is_asking ? signal : 0)};
}

bool take_report_of_trap(Syscall& call) {
  Process& process = call.process;
  if (!process.traits.background_shell.reports_traps || call.arg(1) != action_of_report) return false;
  call.answer(0);
  if (call.int_arg(0) != SIGINT) return true;
  process.traits.background_shell.kind = Shell::none;
  process.lineage.interrupts.began_to_ignore = false;
  set_in_background(process, false);
  process.self().confirm_handling();
  return true;
}

// Those of `system` have no flags, whereas those of `signal` have.
void note_action(const Syscall& call, bool has_flags) {
  Lineage& lineage = call.process.lineage;
  const bool may_be_system =
      lineage.interrupts.ignores_again && lineage.interrupts.last_ignored == as_for_a_child && !has_flags;
  lineage.interrupts.like_system = may_be_system ? LikeSystem::has_ignored : LikeSystem::no;
  call.thread.shows_next_call = may_be_system;
}

void note_call_after_action(Process& process, const Tracee& tracee, const Registers& entry) {
  const bool blocks_children = entry.call() == SYS_rt_sigprocmask && entry.int_arg(0) == SIG_BLOCK &&
                               tracee.load<SignalMask>(entry.arg(1)) == bit_of(SIGCHLD);
  process.lineage.interrupts.like_system = blocks_children ? LikeSystem::has_blocked : LikeSystem::no;
}

// Ctrl-C's SIGINT may have been ignored before we knew why.
void make_up_for_interrupt(Process& process) {
  if (!process.accounts.has_unseen_interrupt || process.is_freezing() || !process.is_running() ||
      process.signals().state().sent == SIGINT)
    return;
  const bool is_dash = process.traits.background_shell.is_dash();
  const bool may_have_lost_table =
      process.may_be_executing() || process.threads().front()->has_just_executed();
  if (is_dash ? may_have_lost_table : !is_in_background(process)) return;
  process.accounts.has_unseen_interrupt = false;
  if (is_dash && has_trap_in_table(process.threads().front()->tracee).value_or(true)) return;
  process.self().raise({.signal = SIGTERM});
  process.signals().deliver();
}

// `system` uses `clone`, whereas Python uses `vfork`.
void note_spawn(const Syscall& call) {
  if (call.number() != SYS_vfork && call.process.lineage.interrupts.like_system == LikeSystem::has_blocked)
    take_back(call.process);
}

void note_execve(const Syscall& call) {
  Lineage& lineage = call.process.lineage;
  lineage.interrupts.has_trapped =
      call.process.traits.background_shell.is_dash() && has_trap_in_table(call.tracee).value_or(false);
}

// A real shell starts a command with `&` by ignoring both signals between its fork and its exec.
void settle_interrupts(Process& process, const Lineage& before) {
  const bool was_dash = std::exchange(process.traits.background_shell, {}).is_dash();
  const bool is_new = before.interrupts.began_to_ignore &&
                      (procfs::status(process.real_pid()).ignored & bit_of(SIGQUIT)) != 0;
  const bool is_again = before.interrupts.ignores_again && before.interrupts.last_ignored == as_for_a_child;
  if (before.interrupts.has_trapped) {
    set_in_background(process, false);
  } else if (was_dash || (before.is_forked && before.interrupts.is_by_shell && (is_new || is_again))) {
    set_in_background(process, true);
  }
}

}  // namespace vproc::native::calls
