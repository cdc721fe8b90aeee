#include "native/move/setting.h"

#include <linux/kcmp.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <filesystem>

namespace vproc::native {
namespace {

// `path` is what that link in /proc gives. A name of the user's own may end as the kernel's mark does.
bool is_removed(const Process& process, const std::string& path, const char* link) {
  if (!path.ends_with(removed_mark)) return mounts::is_removed(path);
  const auto is_there = [path, held = procfs::path(process.real_pid(), link)] {
    std::error_code error;
    return std::filesystem::equivalent(path, held, error);
  };
  return !process.services()
              .agent.prompt_calls()
              .attempt(std::hash<std::string>{}(path), is_there)
              .value_or(false);
}

// proc(5) numbers the fields of "stat" from 1. The second, the name, may hold anything.
std::vector<std::uint64_t> read_stat(pid_t pid) {
  const std::string stat = procfs::read(pid, "stat");
  std::vector<std::uint64_t> fields(3);
  for (const auto word : procfs::split(std::string_view(stat).substr(stat.rfind(')') + 1), ' ')) {
    fields.push_back(procfs::field(word, ""));
  }
  fields.resize(52);
  return fields;
}

bool has_only_id(std::string_view status, std::string_view kind, std::uint32_t id) {
  return status.find(fmt::format("\n{1}:\t{0}\t{0}\t{0}\t{0}\n", id, kind)) != status.npos;
}

std::string_view line_of(std::string_view status, std::string_view key) {
  status.remove_prefix(std::min(status.find(key), status.size()));
  return status.substr(0, status.find('\n', 1));
}

const std::string& agents_status() {
  static std::string status;
  if (status.empty()) status = procfs::read(procfs::self, "status");
  return status;
}

void add_if_own(Setting& setting, pid_t pid, const std::string& name, const std::string& prefix) {
  const std::string own = procfs::read(pid, name);
  static std::map<std::string, std::string> agents;
  if (agents[name].empty()) agents[name] = procfs::read(procfs::self, name);
  if (own == agents[name]) return;
  if (own.empty()) throw Refusal("its settings cannot be read");
  setting.in_proc[name] = prefix + own;
}

// A copy must not get back what the program has given up.
void check_rights(const Process& process, std::string_view status) {
  const std::string& agents = agents_status();
  if (status.empty() || agents.empty()) throw Refusal("its rights cannot be read");
  const uid_t uid = geteuid();
  if (!has_only_id(status, "Uid", uid) || !has_only_id(status, "Gid", getegid()))
    throw Refusal("it has changed its user or group");
  const auto differs = [&](std::string_view key) { return line_of(status, key) != line_of(agents, key); };
  if (differs("\nGroups:")) throw Refusal("it has changed its user or group");
  if (differs("\nCapBnd:") ||
      (uid == 0 &&
       std::ranges::any_of(std::array{"\nCapEff:", "\nCapPrm:", "\nCapInh:", "\nCapAmb:"}, differs)))
    throw Refusal("it has given up capabilities");
  const int our_filters = 1 + process.traits.filters.count;
  if (procfs::field(status, "Seccomp_filters:") > procfs::field(agents, "Seccomp_filters:") + our_filters)
    throw Refusal("it has a seccomp filter of its own");
}

// Programs may have a mount namespace that the agent is not in, for the job's /proc.
std::string usual_namespace(const agent::Agent& agent, std::string_view space) {
  const bool is_jobs = space == "ns/mnt" && agent.mount_namespace() >= 0;
  if (!is_jobs) return procfs::read_link(procfs::self, space);
  struct stat found {};
  fstat(agent.mount_namespace(), &found);
  return fmt::format("mnt:[{}]", found.st_ino);
}

void check_surroundings(const Process& process, pid_t pid) {
  const agent::Agent& agent = process.services().agent;
  if (procfs::read_link(pid, "root") != "/") throw Refusal("it has changed its root directory");
  if (!process.traits.may_have_namespace && has_jobs_mounts(process, pid)) return;
  for (const char* space : {"ns/mnt", "ns/net", "ns/user", "ns/uts", "ns/ipc", "ns/cgroup", "ns/pid"}) {
    if (procfs::read_link(pid, space) != usual_namespace(agent, space))
      throw Refusal("it is in a namespace of its own");
  }
  for (const char* space : {"ns/pid", "ns/time"}) {
    if (procfs::read_link(pid, space) != procfs::read_link(pid, fmt::format("{}_for_children", space)))
      throw Refusal("it has made a namespace for its children");
  }
}

// Rights and namespaces are each thread's own, and the copy's threads all start with the first one's tables.
void check_threads(const Process& process) {
  if (process.traits.pins.contains(PinScope::right)) throw Refusal(process.traits.pins.at(PinScope::right));
  const pid_t pid = process.real_pid();
  for (const auto& thread : process.threads()) {
    const pid_t tid = thread->tracee.tid();
    check_rights(process, procfs::status_text(tid));
    check_surroundings(process, tid);
    for (const int table : {KCMP_FS, KCMP_FILES}) {
      if (tid != pid && syscall(SYS_kcmp, pid, tid, table, 0, 0) != 0)
        throw Refusal("one of its threads has a directory or descriptors of its own");
    }
  }
}

// "55d1c8a3e000 interleave:0-1 file=/usr/bin/sleep". Empty on a kernel that knows of no memory nodes.
std::string memory_policy_of(pid_t pid) {
  const std::string text = procfs::read(pid, "numa_maps");
  const auto words = procfs::split(std::string_view(text).substr(0, text.find('\n')), ' ');
  return words.size() < 2 ? "" : std::string(words[1]);
}

}  // namespace

Setting capture_setting(const Process& process, bool with_arguments, bool needs_program) {
  const pid_t pid = process.real_pid();
  check_threads(process);
  const std::string status = procfs::status_text(pid);
  Setting setting;
  setting.path = procfs::read_link(pid, "exe");
  setting.directory = procfs::read_link(pid, "cwd");
  for (const auto& [path, link] :
       {std::pair(needs_program ? setting.path : "", "exe"), std::pair(setting.directory, "cwd")}) {
    if (is_removed(process, path, link)) throw Refusal(fmt::format("it is using {}", path));
  }
  setting.umask = procfs::field(status, "Umask:", 8);
  setting.niceness = getpriority(PRIO_PROCESS, pid);
  setting.limits = procfs::limits(pid);
  if (status.empty() || setting.limits.empty() || setting.path.empty() || setting.directory.empty())
    throw Refusal("its settings cannot be read");
  add_if_own(setting, pid, "oom_score_adj", "");
  add_if_own(setting, pid, "coredump_filter", "0x");
  setting.refuses_huge_pages =
      procfs::field(status, "\nTHP_enabled:") < procfs::field(agents_status(), "\nTHP_enabled:");
  if (with_arguments) {
    setting.arguments = procfs::strings_in(pid, "cmdline");
    setting.environment = procfs::strings_in(pid, "environ");
    setting.scheduling = Scheduling::of(pid);
    setting.ignored = procfs::field(status, "\nSigIgn:", 16);
    setting.blocked = process.threads().front()->tracee.blocked();
  } else {
    setting.arguments = {setting.path};
    setting.blocked = ~SignalMask{0};
  }
  return setting;
}

bool is_unconfined(const Process& process) {
  try {
    check_threads(process);
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

bool has_jobs_mounts(const Process& process, pid_t thread) {
  return procfs::read_link(thread, "root") == "/" &&
         procfs::read_link(thread, "ns/mnt") == usual_namespace(process.services().agent, "ns/mnt");
}

void check_memory_policy(pid_t pid) {
  static const std::string agents = memory_policy_of(procfs::self);
  if (memory_policy_of(pid) != agents) throw Refusal("it has a memory policy of its own");
}

// From outside, the sum is exact and its split is to the tick.
Usage time_used_by(pid_t pid) {
  clockid_t clock = 0;
  if (clock_getcpuclockid(pid, &clock) != 0) return {};
  const std::uint64_t total = read_clock(clock) / 1us;
  const std::uint64_t user =
      std::min<std::uint64_t>(total, read_stat(pid)[14] * 1'000'000 / sysconf(_SC_CLK_TCK));
  return {user, total - user};
}

prctl_mm_map read_layout(pid_t pid) {
  const std::vector<std::uint64_t> fields = read_stat(pid);
  if (fields[28] == 0) throw Refusal("the layout of its memory cannot be read");
  return {.start_code = fields[26],
          .end_code = fields[27],
          .start_data = fields[45],
          .end_data = fields[46],
          .start_brk = fields[47],
          .start_stack = fields[28],
          .arg_start = fields[48],
          .arg_end = fields[49],
          .env_start = fields[50],
          .env_end = fields[51]};
}

}  // namespace vproc::native
