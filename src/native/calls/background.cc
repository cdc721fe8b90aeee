// Works out whether a program ignores SIGINT only for `&`, in which case Ctrl-C sends it SIGTERM. In doubt it
// keeps its grace. journal/native-signals.md has the shells' habits.
#include <elf.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t largest_dash = 1 << 20, largest_bash = 16 << 20;
constexpr std::uint8_t int3 = 0xcc;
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

template <class T>
T part_of(std::string_view file, std::uint64_t at) {
  T part{};
  file.substr(std::min(at, file.size())).copy(reinterpret_cast<char*>(&part), sizeof part);
  return part;
}

// How far a function that the program exports is from its entry point. 0 if there is none.
std::int64_t find_export(std::string_view program, std::string_view name) {
  const auto header = part_of<Elf64_Ehdr>(program, 0);
  const auto section = [&](std::size_t index) {
    return part_of<Elf64_Shdr>(program, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  for (std::size_t i = 0; i < header.e_shnum; ++i) {
    const Elf64_Shdr symbols = section(i);
    if (symbols.sh_type != SHT_DYNSYM) continue;
    const std::uint64_t names = section(symbols.sh_link).sh_offset;
    for (std::size_t at = 0; at < std::min(symbols.sh_size, program.size()); at += sizeof(Elf64_Sym)) {
      const auto symbol = part_of<Elf64_Sym>(program, symbols.sh_offset + at);
      const std::string_view rest = program.substr(std::min(names + symbol.st_name, program.size()));
      if (symbol.st_value != 0 && rest.starts_with(name) && rest.substr(name.size()).starts_with('\0'))
        return static_cast<std::int64_t>(symbol.st_value - header.e_entry);
    }
    break;
  }
  return 0;
}

// The function that bash calls for `trap ''`, and for nothing else. 0 if it cannot be found.
Address find_ignore_signal(const Syscall& call) {
  using Version = std::tuple<dev_t, ino_t, off_t, time_t>;
  static std::pair<Version, std::int64_t> last;
  const pid_t tid = call.tracee.tid();
  const auto found = std::make_shared<decltype(last)>(last);
  const bool has_looked = call.tracee.strand().call_on_thread([tid, found] {
    const RealFd file = RealFd::open(procfs::path(tid, "exe"), O_RDONLY);
    struct stat status {};
    if (fstat(file.get(), &status) != 0) return false;
    const Version version{status.st_dev, status.st_ino, status.st_size, status.st_ctime};
    if (version == found->first) return true;
    std::string program(std::min<std::size_t>(status.st_size, largest_bash), '\0');
    if (::read(file.get(), program.data(), program.size()) != std::ssize(program)) return false;
    *found = {version, find_export(program, "ignore_signal")};
    return true;
  });
  if (!has_looked) return 0;
  last = *found;
  const std::string table = procfs::read(tid, "auxv");
  for (std::size_t at = 0; at < table.size() && found->second != 0; at += sizeof(Elf64_auxv_t)) {
    const auto [kind, value] = part_of<std::array<std::uint64_t, 2>>(table, at);
    if (kind == AT_ENTRY) return value + found->second;
  }
  return 0;
}

// The instructions with which a function may begin, and which we can carry out for it.
struct Prologue {
  std::uint32_t bytes = 0, size = 0;
  unsigned long long user_regs_struct::*pushed = nullptr;
};
constexpr auto prologues = std::to_array<Prologue>({{0xfa1e0ff3, 4},  // endbr64
                                                    {0x53, 1, &user_regs_struct::rbx},
                                                    {0x55, 1, &user_regs_struct::rbp},
                                                    {0x5441, 2, &user_regs_struct::r12},
                                                    {0x5541, 2, &user_regs_struct::r13},
                                                    {0x5641, 2, &user_regs_struct::r14},
                                                    {0x5741, 2, &user_regs_struct::r15}});

const Prologue* prologue_in(std::uint32_t code) {
  const auto* found = std::ranges::find_if(
      prologues, [code](const Prologue& known) { return std::memcmp(&code, &known.bytes, known.size) == 0; });
  return found == prologues.end() ? nullptr : found;
}

bool put_code(const Tracee& tracee, Address at, std::uint8_t byte) {
  const RealFd memory = RealFd::open(procfs::path(tracee.tid(), "mem"), O_WRONLY);
  return pwrite(memory.get(), &byte, 1, static_cast<off_t>(at)) == 1;
}

// A bash that began with SIGINT ignored makes no call for a trap on it, and keeps no note of one. So it gets
// a breakpoint, which its forks inherit and a move carries like any other change to its memory.
// It gets none while it ignores or blocks SIGTRAP, since the kernel would undo that at the breakpoint.
bool watch_for_trap(const Syscall& call) {
  Breakpoint& breakpoint = call.process.traits.breakpoint;
  if (breakpoint.at != 0) return true;
  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  if (((status.ignored | status.blocked) & bit_of(SIGTRAP)) != 0) return false;
  const Address at = find_ignore_signal(call);
  const std::uint32_t original = call.tracee.load<std::uint32_t>(at).value_or(0);
  if (prologue_in(original) == nullptr) return false;
  if (put_code(call.tracee, at, int3)) breakpoint = {at, original};
  return breakpoint.at != 0;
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
  const bool has_begun = lineage.is_forked ? !lineage.has_set_interrupts && lineage.began_to_ignore_interrupts
                                           : is_in_background(process);
  if (has_begun) process.traits.is_background_bash = watch_for_trap(call);
  set_in_background(process, ignores && process.traits.is_background_bash);
}

// bash, `system` and perl change the action only until their wait for a child is over.
bool awaits_child(const procfs::ThreadStatus& status) { return (status.blocked & bit_of(SIGCHLD)) != 0; }

void follow_interrupts(const Syscall& call, Address handler, const procfs::ThreadStatus& before) {
  const bool is_bash = runs(call, "/bash"), ignores = handler == ignoring_handler;
  if (is_bash && awaits_child(before) && !(ignores && call.process.traits.is_background_bash)) return;

  Lineage& lineage = call.process.lineage;
  // For `&`, both shells ask for the old action. dash's `trap` does not.
  lineage.began_to_ignore_interrupts = ignores && (before.ignored & bit_of(SIGINT)) == 0 && call.arg(2) != 0;
  if (is_bash) {
    follow_bash(call, ignores);
  } else if (!ignores) {
    lineage.ignores_interrupts_again = call.process.traits.is_background_dash = false;
    set_in_background(call.process, false);
  } else if (is_in_background(call.process) &&
             (!awaits_child(before) || (before.blocked & bit_of(SIGINT)) != 0)) {
    lineage.ignores_interrupts_again = call.arg(2) != 0;
    set_in_background(call.process, false);
  } else {
    lineage.ignores_interrupts_again = false;  // An earlier call was its own choice, whatever this one is.
  }
  lineage.has_set_interrupts |= handler != default_handler;
}

// The program's own call to ignore SIGINT has turned out to be no choice of its own.
void take_back(Process& process) {
  if (std::exchange(process.lineage.ignores_interrupts_again, false)) set_in_background(process, true);
}

// Only dash's table can tell what it is owed. So it is sent SIGINT, and the table is read then.
void follow_dash(const Syscall& call, int signal, Address handler) {
  Process& process = call.process;
  const bool is_new = signal == SIGQUIT && handler == ignoring_handler && process.lineage.is_forked &&
                      process.lineage.began_to_ignore_interrupts;
  if ((!is_new && !is_in_background(process)) || !runs(call, "/dash")) return;
  process.traits.is_background_dash = true;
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
        traits.is_background_bash && (handler == ignoring_handler || awaits_child(before));
    const bool may_leave = (is_in_background(call.process) || traits.is_background_dash) && !is_bashs_habit;
    if (may_leave && call.was_asked()) {
      call.thread.wants_trap = true;
      co_return call.restart();
    }
    if (may_leave) co_await call.run();
    follow_interrupts(call, handler, before);
    if (may_leave) call.self.confirm_handling();
  }
  auto& last_ignored = call.process.lineage.last_ignored;
  // `if (signal(s, SIG_IGN) != SIG_IGN) signal(s, handler)` only asks what the action is.
  if (handler > ignoring_handler && last_ignored[1] == signal) take_back(call.process);
  const bool is_asking = handler == ignoring_handler && call.arg(2) != 0;
  last_ignored = {last_ignored[1], static_cast<std::uint8_t>(is_asking ? signal : 0)};
}

bool pass_breakpoint(Process& process, const Tracee& tracee) {
  const Breakpoint breakpoint = process.traits.breakpoint;
  const Prologue* prologue = prologue_in(breakpoint.original);
  Registers registers = tracee.registers();
  if (prologue == nullptr || registers.rip != breakpoint.at + 1) return false;
  // After a prologue of one byte, a signal that somebody has sent may find the program at the same place.
  if (prologue->size == 1 && tracee.signal_info().si_code != SI_KERNEL) return false;
  registers.rip = breakpoint.at + prologue->size;
  if (prologue->pushed != nullptr)
    tracee.store(registers.rsp -= sizeof(Address), registers.*prologue->pushed);
  tracee.set_registers(registers);
  if (registers.int_arg(0) != SIGINT && registers.int_arg(0) != SIGTRAP) return true;
  if (put_code(tracee, breakpoint.at, static_cast<std::uint8_t>(breakpoint.original)))
    process.traits.breakpoint = {};
  process.traits.is_background_bash = false;
  process.lineage.began_to_ignore_interrupts = false;
  set_in_background(process, false);
  process.self().confirm_handling();
  return true;
}

// Ctrl-C's SIGINT may have been ignored before we knew why.
void make_up_for_interrupt(Process& process) {
  if (!process.accounts.has_unseen_interrupt || process.is_freezing() || !process.is_running() ||
      process.signals().state().sent == SIGINT)
    return;
  const bool is_dash = process.traits.is_background_dash;
  const bool may_have_lost_table =
      process.may_be_executing() || process.threads().front()->has_just_executed();
  if (is_dash ? may_have_lost_table : !is_in_background(process)) return;
  process.accounts.has_unseen_interrupt = false;
  if (is_dash && has_trap_in_table(process.threads().front()->tracee).value_or(true)) return;
  process.self().raise({.signal = SIGTERM});
  process.signals().deliver();
}

// `system` ignores both signals, and then spawns its shell. It uses `clone`, whereas Python uses `vfork`. Its
// actions have no flags, whereas those of `signal` have.
void note_spawn(const Syscall& call) {
  const Lineage& lineage = call.process.lineage;
  if (call.number() != SYS_vfork && lineage.last_ignored == as_for_a_child && lineage.ignores_plainly)
    take_back(call.process);
}

void note_execve(const Syscall& call) {
  Lineage& lineage = call.process.lineage;
  lineage.has_trapped_interrupts =
      call.process.traits.is_background_dash && has_trap_in_table(call.tracee).value_or(false);
}

// A real shell starts a command with `&` by ignoring both signals between its fork and its exec.
void settle_interrupts(Process& process, const Lineage& before) {
  process.traits.is_background_bash = false;
  process.traits.breakpoint = {};
  const bool was_dash = std::exchange(process.traits.is_background_dash, false);
  const bool is_new = before.began_to_ignore_interrupts &&
                      (procfs::status(process.real_pid()).ignored & bit_of(SIGQUIT)) != 0;
  const bool is_again = before.ignores_interrupts_again && before.last_ignored == as_for_a_child;
  if (before.has_trapped_interrupts) {
    set_in_background(process, false);
  } else if (was_dash || (before.is_forked && (is_new || is_again))) {
    set_in_background(process, true);
  }
}

}  // namespace vproc::native::calls
