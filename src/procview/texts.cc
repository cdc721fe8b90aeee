#include "procview/texts.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "procview/real_proc.h"

#include <sstream>

namespace vproc::procview {
namespace {

constexpr std::size_t longest_name = 15;
constexpr Duration tick = 10ms;  // USER_HZ is 100 on x86-64.
constexpr std::uint64_t page_size = 4096;

// The real process is stopped whenever its agent looks at it, so only the core knows its state. But the core
// knows nothing of threads.
std::string_view state_of(const Subject& subject) {
  const RunState whole = subject.entry.row.state;
  if (subject.is_thread && !subject.real.empty() &&
      (whole == RunState::running || whole == RunState::sleeping)) {
    if (subject.real.ends_with(fmt::format("/{}", subject.caller.thread))) return "R (running)";
    const std::string real = StatLine(read_real(subject.real + "/stat"))[StatLine::state];
    if (real == "R") return "R (running)";
    if (real == "S" || real == "D") return "S (sleeping)";
  }
  switch (subject.entry.row.state) {
    case RunState::running: return "R (running)";
    case RunState::stopped: return "T (stopped)";
    case RunState::zombie: return "Z (zombie)";
    default: return subject.caller.is(subject.entry.row.pid.number) ? "R (running)" : "S (sleeping)";
  }
}

// Each move shifts the caller's time of boot a little, so the job's own is used where the two agree. A start
// that is later than now, as by another machine's clock, would make `ps` show an age of centuries.
// But a start that is cut short so depends on when it is read, and psutil knows a process by its start. So
// every start is told early, by the tick that the limit keeps from now and one more for the shift.
std::int64_t start_of(const Subject& subject) {
  constexpr Duration tolerance = 100ms, early = 2 * tick;
  const Duration exact = boot_time_for(subject.caller.thread), jobs = subject.caller.jobs_boot_time;
  const Duration boot = std::chrono::abs(exact - jobs) < tolerance ? jobs : exact;
  const Duration uptime = std::chrono::system_clock::now().time_since_epoch() - exact;
  return std::max<std::int64_t>(std::min(subject.entry.row.born - early - boot, uptime - tick) / tick, 0);
}

// What the real kernel says, or would if it knew the process.
StatLine real_stat(const Subject& subject) {
  const Entry& entry = subject.entry;
  if (subject.is_thread && !subject.real.empty()) return StatLine(read_real(subject.real + "/stat"));
  if (entry.portrait) return StatLine(entry.portrait->stat);
  StatLine line("");
  line[StatLine::name] = name_of(entry);
  line[StatLine::user_time] = std::to_string(entry.row.footprint.cpu_us * 1us / tick);
  line[StatLine::priority] = "20";
  line[StatLine::threads] = "1";
  line[StatLine::size] = std::to_string(entry.row.footprint.memory);
  line[StatLine::resident] = std::to_string(entry.row.footprint.memory / page_size);
  return line;
}

// A managed process has the rights of its job's agent.
std::string rights_in_status(const Entry& entry) {
  constexpr std::array keys{"Uid:",        "Gid:",    "Groups:",      "Cap",
                            "NoNewPrivs:", "Seccomp", "Cpus_allowed", "Mems_allowed"};
  const bool is_init = entry.row.pid == init_pid;
  if (is_init || entry.portrait || entry.row.state == RunState::zombie) {
    return fmt::format("Uid:\t{0}\t{0}\t{0}\t{0}\nGid:\t{1}\t{1}\t{1}\t{1}\n",
                       static_cast<std::uint32_t>(entry.row.uid), is_init ? 0 : getgid());
  }
  std::string text;
  const std::string ours = read_real("self/status");
  for (const auto piece : absl::StrSplit(ours, '\n')) {
    const std::string line(piece);
    if (std::ranges::any_of(keys, [&](const char* key) { return line.starts_with(key); }))
      text += line + '\n';
  }
  return text;
}

// The lines of "status" that can be told without the real one.
std::string bare_status(const Subject& subject) {
  StatLine line = real_stat(subject);
  return fmt::format(
      "Name:\t{0}\nState:\nTgid:\nPid:\nPPid:\nTracerPid:\n{1}"
      "NStgid:\nNSpid:\nNSpgid:\nNSsid:\nVmSize:\t{2:8} kB\nVmRSS:\t{3:8} kB\nThreads:\t{4}\n"
      "voluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n",
      line[StatLine::name], rights_in_status(subject.entry), line.number(StatLine::size) >> 10,
      line.number(StatLine::resident) * page_size >> 10, line[StatLine::threads]);
}

// Linux names a process after the script that it was started by.
std::optional<std::string> script_in(const std::string& command_of_shell) {
  std::istringstream words(command_of_shell);
  std::string word;
  words >> word;
  while (words >> word) {
    if (!word.starts_with('-') && !word.starts_with('+')) return word;
    if (word.find_first_of("cs") != word.npos) break;
    if (word.find('o') != word.npos) words >> word;
  }
  return std::nullopt;
}

}  // namespace

std::string name_of(const Entry& entry) {
  if (entry.portrait) return StatLine(entry.portrait->stat)[StatLine::name];
  std::string program = entry.row.command.substr(0, entry.row.command.find_first_of(" \n"));
  if (program == "vsh") program = script_in(entry.row.command).value_or(program);
  return program.substr(program.rfind('/') + 1, longest_name);
}

std::string cmdline_of(const Entry& entry) {
  if (entry.portrait) return entry.portrait->cmdline;
  if (entry.row.state == RunState::zombie) return "";
  std::string words = entry.row.command + ' ';
  std::ranges::replace(words, ' ', '\0');
  return words;
}

std::string statm_of(const Entry& entry) {
  if (entry.portrait) return entry.portrait->statm;
  return fmt::format("{0} {0} 0 0 0 0 0\n", entry.row.footprint.memory / page_size);
}

std::string stat_of(const Subject& subject) {
  const ProcessRow& row = subject.entry.row;
  StatLine line = real_stat(subject);
  line[StatLine::pid] = std::to_string(subject.id);
  line[StatLine::state] = state_of(subject).substr(0, 1);
  line[StatLine::ppid] = std::to_string(row.ppid);
  line[StatLine::pgid] = std::to_string(row.pgid);
  line[StatLine::sid] = std::to_string(row.sid);
  line[StatLine::terminal] = "0";
  line[StatLine::foreground] = "-1";
  line[StatLine::start_time] = std::to_string(start_of(subject));
  if (subject.entry.portrait && !subject.is_thread) {
    const Usage& before = subject.entry.portrait->program.before_moves;
    for (const auto& [field, more] :
         {std::pair(StatLine::user_time, before.user_us), std::pair(StatLine::system_time, before.system_us)})
      line[field] = std::to_string(line.number(field) + more * 1us / tick);
  }
  // The agent may see addresses that the caller may not.
  if (subject.caller.user != root_uid && subject.caller.user != row.uid) {
    for (int field = StatLine::first_address; field <= StatLine::last_late_address; ++field) {
      if (field <= StatLine::last_address || field >= StatLine::first_late_address) line[field] = "0";
    }
  }
  return line.text();
}

std::string status_of(const Subject& subject) {
  const ProcessRow& row = subject.entry.row;
  const std::map<std::string, std::string> ours{{"State", std::string(state_of(subject))},
                                                {"Tgid", std::to_string(row.pid.number)},
                                                {"Pid", std::to_string(subject.id)},
                                                {"PPid", std::to_string(row.ppid)},
                                                {"TracerPid", "0"},
                                                {"NStgid", std::to_string(row.pid.number)},
                                                {"NSpid", std::to_string(subject.id)},
                                                {"NSpgid", std::to_string(row.pgid)},
                                                {"NSsid", std::to_string(row.sid)}};
  std::string real = subject.real.empty() ? "" : read_real(subject.real + "/status");
  if (real.empty()) real = bare_status(subject);
  std::string text;
  for (const auto piece : absl::StrSplit(real, '\n', absl::SkipEmpty())) {
    const std::string line(piece);
    const auto replaced = ours.find(line.substr(0, line.find(':')));
    text +=
        replaced == ours.end() ? line + '\n' : fmt::format("{}:\t{}\n", replaced->first, replaced->second);
  }
  return text;
}

}  // namespace vproc::procview
