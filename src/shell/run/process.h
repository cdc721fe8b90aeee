// A shell during one slice: its state, and the small operations that every instruction is made of.
#pragma once

#include "likeness/file_use.h"
#include "shell/effort.h"
#include "shell/error.h"
#include "shell/services.h"
#include "shell/state/state.h"
#include "vproc/vproc.h"

namespace vproc::shell {

// An instruction that does not say `next` is run again from its start, perhaps on another node.
enum class Flow : std::uint8_t {
  next,
  again,    // It has made progress.
  blocked,  // Until the process is woken.
};

// Thrown by Process::ask. The instruction will start over, and get the earlier answers again at once.
struct Suspended {};
// Thrown by Process::open rather than keep a trap waiting for the other end of a FIFO, and by `read`. The
// instruction will start over after the trap.
struct Interrupted {};

class Process {
 public:
  Process(State& its_state, Vproc& its_vproc, Services& node_services);
  Process(const Process&) = delete;
  ~Process();

  Scratch& scratch() const { return *state.scratch; }
  bool has(Option option) const { return state.options.has(option); }
  bool is_interactive() const { return has(Option::interactive) && !state.is_subshell; }
  JobTable& jobs();
  Text pop_word();

  // Work is paid for in fuel, and the slice ends when that runs out.
  void burn(std::size_t bytes) { fuel -= static_cast<std::int64_t>(bytes / bytes_per_fuel); }
  // Lets the core act on a signal that may just have stopped or killed us.
  void yield() { fuel = std::min<std::int64_t>(fuel, 0); }
  // For a string that one instruction could otherwise grow without bound.
  void check_size(std::size_t bytes) const;

  // Variables. These throw ShellError if one is read-only.
  Variable& writable(const Name& name);
  Variable& assign(const Name& name, Text value);
  void unset(const Name& name);
  std::string_view value_of(const Name& name, std::string_view if_unset = {}) const;

  // Output is queued, and written before the next instruction.
  void write(int descriptor, std::string text, std::string_view builtin = {}, bool is_tested = false);
  void complain(std::string_view message);  // Adds the file and line.
  std::string complaint(std::string_view message) const;
  std::uint32_t line() const;

  // One call at a time, which `make` starts unless it is already under way. Empty until it has ended.
  template <class Make>
  std::optional<IoResult> perform(Make make) {
    if (!scratch().io) scratch().io = make();
    return services.streams.poll(scratch().io, self);
  }
  // For questions to the file system. An instruction must change nothing until it has asked its last one.
  template <class Make>
  const Answer& ask(Make make) {
    if (asked_ == scratch().answers.size()) remember(perform(make));
    return scratch().answers[asked_++];
  }
  void forget_answers() {
    scratch().answers.clear();
    asked_ = 0;
  }
  // The same, for a call on a path, which starts from the working directory unless it is absolute.
  template <class Make>
  const Answer& ask_about(std::string_view path, Make make) {
    if (path.empty() || path.starts_with('/')) return ask(make);
    check_folder();
    const Answer& answer = ask([&] { return make().within(state.settings->folder); });
    if (answer.error == ESTALE) fail_for_folder();
    return answer;
  }
  // The same, for a path that must lead to the same as on the job's model: see like_machines.h.
  template <class Make>
  const Answer& ask_to_use(const likeness::FileUse& use, Make make) {
    check_file(use);
    return ask_about(use.path, make);
  }
  // Brings the folder's path up to date, for other nodes to find it by. May throw Suspended.
  void follow_folder();
  void glance_at_folder();  // The same, but it gives up on an agent that is stalled.
  void check_folder();      // Before a call that starts from it: see like_machines.h.
  [[noreturn]] void fail_for_folder() const;
  std::string absolute(std::string_view path) const;
  // The real path for one such as /dev/fd/3/name, which leads through a folder that we have open. Else empty.
  std::string through_descriptor(std::string_view path);
  const Answer& stat(std::string_view path, bool follow_link = true);
  const Answer& list(std::string_view path);
  bool can_access(std::string_view path, int mode);
  const Answer& open(std::string_view path, int flags);

  // Whether a trap could start now.
  bool has_signal() const { return !state.in_handler && (state.due_signal != 0 || self.has_signal()); }

  static constexpr std::size_t bytes_per_fuel = 32;
  State& state;
  Vproc& self;
  Services& services;
  std::int64_t fuel;
  Effort effort;           // Of the step under way. It is taken from the fuel when the step ends.
  bool has_ended = false;  // By exit or exec.

 private:
  void check_file(const likeness::FileUse& use);
  void remember(std::optional<IoResult> result);
  const Answer* open_anew(std::string_view path, int flags);  // Null if it cannot be.
  const Answer& open_once(std::string_view path, int flags);

  std::size_t asked_ = 0;
};

// The variables that the shell itself uses. Each is short enough to own no memory.
namespace names {
inline const Name cdpath("CDPATH"), env("ENV"), home("HOME"), ifs("IFS"), oldpwd("OLDPWD"), optarg("OPTARG"),
    optind("OPTIND"), path("PATH"), ppid("PPID"), ps1("PS1"), ps2("PS2"), ps4("PS4"), pwd("PWD"),
    wait_reason("WAIT_REASON");
}
inline constexpr std::string_view default_ifs = " \t\n";
inline constexpr std::string_view default_path =
    "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

std::string join(std::span<const Text> words, std::size_t limit = std::string::npos);

}  // namespace vproc::shell
