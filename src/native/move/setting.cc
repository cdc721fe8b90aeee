#include "native/move/setting.h"

#include <sys/resource.h>
#include <sys/stat.h>

namespace vproc::native {
namespace {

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

// A copy must not get back what the program has given up.
void check_rights(const Process& process, std::string_view status) {
  static const std::string agents = procfs::read(procfs::self, "status");
  const uid_t uid = geteuid();
  if (!has_only_id(status, "Uid", uid) || !has_only_id(status, "Gid", getegid()))
    throw Refusal("it has changed its user or group");
  const auto differs = [&](std::string_view key) {
    return procfs::field(status, key, 16) != procfs::field(agents, key, 16);
  };
  if (differs("CapBnd:") || (uid == 0 && differs("CapEff:"))) throw Refusal("it has given up capabilities");
  const int our_filters = (process.traits.untrapped == Untrapped::no_longer ? 2 : 1) +
                          (process.traits.has_bare_filter ? 1 : 0) +
                          (process.traits.has_opens_filter ? 1 : 0);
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

void check_surroundings(const agent::Agent& agent, pid_t pid) {
  if (procfs::read_link(pid, "root") != "/") throw Refusal("it has changed its root directory");
  for (const char* space : {"ns/mnt", "ns/net", "ns/user"}) {
    if (procfs::read_link(pid, space) != usual_namespace(agent, space))
      throw Refusal("it is in a namespace of its own");
  }
}

}  // namespace

Setting capture_setting(const Process& process, bool with_arguments) {
  const pid_t pid = process.real_pid();
  const std::string status = procfs::read(pid, "status");
  check_rights(process, status);
  check_surroundings(process.services().agent, pid);
  Setting setting;
  setting.path = procfs::read_link(pid, "exe");
  setting.directory = procfs::read_link(pid, "cwd");
  for (const std::string& path : {setting.path, setting.directory}) {
    if (path.ends_with(" (deleted)")) throw Refusal(fmt::format("it is using {}", path));
  }
  setting.umask = procfs::field(status, "Umask:", 8);
  setting.niceness = getpriority(PRIO_PROCESS, pid);
  setting.limits = procfs::limits(pid);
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
