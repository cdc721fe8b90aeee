#include "procview/tree.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "agent/orders.h"
#include "procview/real_proc.h"

namespace vproc::procview {
namespace {

using Steps = std::span<const std::string>;
using Found = OrErrno<Item>;

// Any process has these, wherever it is.
constexpr std::array<std::string_view, 5> common_files{"cmdline", "comm", "stat", "statm", "status"};

// These are copied, since behind a link they would be empty or missing once the process had moved.
constexpr auto copied_files =
    std::to_array<std::string_view>({"environ", "maps", "smaps", "smaps_rollup", "numa_maps", "limits", "io",
                                     "auxv", "cgroup", "oom_score", "schedstat", "wchan"});

// 0 unless the name is a positive number as the kernel would write it.
std::uint32_t number_in(const std::string& name) {
  std::int32_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number > 0 && std::to_string(number) == name ? number : 0;
}

// Such as /proc/meminfo. It is a link, unless its caller is opening it with O_NOFOLLOW.
bool is_machines_text(const Path& path) {
  const std::uint32_t mode = path.size() == 1 ? real_mode(path.front()) : 0;
  return S_ISREG(mode) && (mode & S_IROTH) != 0;
}

// All that /proc shows of what decides whether a thread may look into another process.
std::string rights_of(const std::string& thread) {
  const std::string status = read_real(thread + "/status");
  std::string rights = read_real_link(thread + "/ns/user") + read_real(thread + "/attr/current");
  for (const std::string_view key : {"\nUid:", "\nGid:", "\nCapEff:"}) {
    const std::size_t at = std::min(status.find(key), status.size());
    rights += status.substr(at, status.find('\n', at + 1) - at);
  }
  return rights;
}

// We read with the job's rights, which the caller may have given up.
bool has_our_rights(const Caller& caller) {
  return !(caller.program && caller.program->is_confined) &&
         rights_of(std::to_string(caller.thread)) == rights_of("thread-self");
}

const Entry& init() {
  static const Entry entry{{.pid = init_pid,
                            .pgid = init_pid.number,
                            .sid = init_pid.number,
                            .state = RunState::sleeping,
                            .command = "init"}};
  return entry;
}

class Finder {
 public:
  Finder(const Path& path, Depth depth, const Caller& caller, const Entries& known)
      : path_(path), wants_contents_(depth == Depth::contents), caller_(caller), known_(known) {}

  Found find() {
    if (path_.empty()) return root();
    const std::string& name = path_.front();
    if (name == agent::real_proc_name) return folder();
    if (const std::uint32_t pid = number_in(name); pid != 0) return in_process(pid);
    if (name == "self" && caller_.program) return link(std::to_string(caller_.program->pid));
    if (name == "thread-self" && caller_.program) {
      const auto thread = std::ranges::find(caller_.program->threads, caller_.thread, &ThreadIds::real);
      return link(fmt::format("{}/task/{}", caller_.program->pid, thread->id));
    }
    return in_machines();
  }

 private:
  Item folder() const { return {S_IFDIR | 0555, owner_}; }
  Item link(std::string text) const { return {S_IFLNK | 0777, owner_, std::move(text)}; }

  template <class Make>
  Item file(Make make) const {
    return {S_IFREG | 0444, owner_, wants_contents_ ? make() : ""};
  }

  // The link is relative, since the agent follows it from outside the job's mount namespace.
  Found link_to_real(const std::string& real) const {
    if (real_mode(real) == 0) return tl::unexpected(ENOENT);
    std::string up;
    for (std::size_t i = 1; i < path_.size(); ++i) up += "../";
    return link(fmt::format("{}{}/{}", up, agent::real_proc_name, real));
  }

  // The kernel's own links, such as "exe" and "fd/0", read as one thing and lead to another: to a pipe, or to
  // a file that has been deleted. FUSE asks the same question for both uses.
  Found magic_link(const std::string& real) const {
    if (!may_pry_) return tl::unexpected(EACCES);
    Found item = link_to_real(real);
    if (!item) return item;
    item->mode = S_IFLNK | (real_mode(real) & 0777);
    if (!wants_contents_) return item;
    const std::string text = read_real_link(real);
    const bool is_plain = text.starts_with('/') && !text.ends_with(" (deleted)");
    const auto is_reading = caller_.program ? is_reading_link(caller_.thread) : std::nullopt;
    if (!text.empty() && is_reading.value_or(is_plain)) item->text = text;
    item->may_lead_to_stream = caller_.program && !caller_.is(number_in(path_.front())) &&
                               is_reading != true &&
                               (text.starts_with("pipe:") || text.starts_with("/dev/pts/"));
    return item;
  }

  Item root() const {
    Item item = folder();
    if (!wants_contents_) return item;
    for (std::string& name : list_real("")) {
      if (number_in(name) == 0 && name != "sysrq-trigger") item.names.emplace_back(std::move(name), 0);
    }
    item.names.emplace_back(std::to_string(init_pid.number), S_IFDIR);
    for (const auto& [pid, entry] : known_) item.names.emplace_back(std::to_string(pid), S_IFDIR);
    return item;
  }

  // top and ps make their columns as wide as the highest PID, so that one setting is ours.
  Found in_machines() const {
    static const Path pid_max{"sys", "kernel", "pid_max"};
    const std::string real = fmt::format("{}", fmt::join(path_, "/"));
    if (path_ == pid_max) return file([] { return fmt::format("{}\n", highest_pid + 1); });
    // A container's runtime mounts on the folders at the top, and hides this file, which a link does not
    // allow.
    if (real == "sysrq-trigger") return tl::unexpected(ENOENT);
    if (is_machines_text(path_) && refuses_link(real, real)) return file([&] { return read_real(real); });
    const bool is_top_folder = path_.size() == 1 && S_ISDIR(real_mode(real));
    if (!is_top_folder && std::ranges::mismatch(path_, pid_max).in1 != path_.end()) return link_to_real(real);
    Item item = folder();
    if (!wants_contents_) return item;
    for (std::string& name : list_real(real)) item.names.emplace_back(std::move(name), 0);
    return item;
  }

  Found in_process(std::uint32_t pid) {
    // Unless it was needed, nobody has been asked about the caller.
    const Entry unasked{{.pid = {pid}, .uid = caller_.user}};
    const Entry* entry = known_.contains(pid) ? &known_.at(pid) : nullptr;
    if (entry == nullptr && caller_.is(pid)) entry = &unasked;
    if (pid == init_pid.number) entry = &init();
    if (entry == nullptr) return tl::unexpected(ENOENT);
    owner_ = entry->row.uid;
    may_pry_ = caller_.is(pid) || may_control(caller_.user, owner_);
    if (path_.size() == 1 && !wants_contents_) return folder();

    Subject subject{*entry, caller_, pid};
    if (caller_.is(pid)) {
      threads_ = caller_.program->threads;
    } else if (entry->portrait) {
      threads_ = entry->portrait->program.threads;
    }
    if (caller_.is(pid) || (entry->portrait && is_within_reach(*entry->portrait)))
      subject.real = std::to_string(threads_.front().real);
    if (threads_.empty()) threads_.push_back({.id = pid});
    Found found = in_subject(subject, Steps(path_).subspan(1));
    const bool is_doubtful = !found ? found.error() == ENOENT : is_copy_;
    if (is_doubtful && !caller_.is(pid) && !subject.real.empty() && has_left(*entry->portrait))
      return tl::unexpected(EAGAIN);
    return found;
  }

  Found in_subject(const Subject& subject, Steps steps) const {
    if (steps.empty()) return listing_of(subject);
    const std::string& name = steps.front();
    const Entry& entry = subject.entry;
    const std::string real = fmt::format("{}/{}", subject.real, name);
    const bool is_here = !subject.real.empty();
    if (name == "task" && !subject.is_thread) return in_tasks(subject, steps.subspan(1));
    if (name == "stat") return file([&] { return stat_of(subject); });
    if (name == "status") return file([&] { return status_of(subject); });
    if (name == "children" && subject.is_thread) return file([&] { return children_of(subject); });
    // A portrait is used where it will do, since it outlasts a move.
    const bool is_real_better = caller_.is(entry.row.pid.number) || subject.is_thread ||
                                (name == "cmdline" && entry.portrait && entry.portrait->is_cmdline_cut);
    if (!is_here || !is_real_better) {
      if (name == "cmdline") return file([&] { return cmdline_of(entry); });
      if (name == "comm") return file([&] { return name_of(entry) + '\n'; });
      if (name == "statm") return file([&] { return statm_of(entry); });
    }
    if (!is_here && name == "fd") return far_descriptors(entry, steps.subspan(1));
    if (!is_here) return out_of_reach(entry, name);
    is_copy_ = wants_contents_ && name == "fd";
    if (name == "fd") return in_descriptors(entry, real, steps.subspan(1));
    if (name == "exe" || name == "cwd" || name == "root") return magic_link(real);
    const bool may_move = std::ranges::count(copied_files, name) != 0 && !caller_.is(entry.row.pid.number);
    is_copy_ = (may_move || refuses_link(name, real)) && has_our_rights(caller_);
    if (is_copy_) return file([&] { return read_real(real); });
    return link_to_real(real);
  }

  // Two of a process's files are too large to copy.
  bool refuses_link(const std::string& name, const std::string& real) const {
    return caller_.program && name != "mem" && name != "pagemap" && S_ISREG(real_mode(real)) &&
           (caller_.has_it_open || is_reading_without_links(caller_.thread));
  }

  Found far_descriptors(const Entry& entry, Steps steps) const {
    if (!may_pry_ || entry.row.pid == init_pid || entry.row.state == RunState::zombie || !steps.empty())
      return tl::unexpected(EACCES);
    return wants_contents_ ? Found(tl::unexpected(hidden_descriptors)) : folder();
  }

  // Tools expect to be refused some of a process's files, but take a missing one for the process's end.
  Found out_of_reach(const Entry& entry, const std::string& name) const {
    if (entry.portrait && may_pry_ && name == "exe") return link(entry.portrait->exe);
    if (entry.portrait && may_pry_ && name == "cwd") return link(entry.portrait->cwd);
    return tl::unexpected(real_mode("self/" + name) == 0 ? ENOENT : EACCES);
  }

  Item listing_of(const Subject& subject) const {
    Item item = folder();
    if (!wants_contents_) return item;
    if (!subject.real.empty()) {
      for (std::string& name : list_real(subject.real)) item.names.emplace_back(std::move(name), 0);
      return item;
    }
    for (const std::string_view name : common_files) item.names.emplace_back(name, S_IFREG);
    item.names.emplace_back(subject.is_thread ? "children" : "task", 0);
    return item;
  }

  Found in_tasks(const Subject& process, Steps steps) const {
    if (steps.empty()) {
      Item item = folder();
      for (const ThreadIds& thread : threads_) item.names.emplace_back(std::to_string(thread.id), S_IFDIR);
      return item;
    }
    const auto thread = std::ranges::find(threads_, number_in(steps.front()), &ThreadIds::id);
    if (thread == threads_.end()) return tl::unexpected(ENOENT);
    const std::string real =
        process.real.empty() ? "" : fmt::format("{}/task/{}", process.real, thread->real);
    return in_subject({process.entry, caller_, thread->id, true, real}, steps.subspan(1));
  }

  Found descriptor(const Entry& entry, const std::string& real) const {
    Found item = magic_link(real);
    if (!item || !item->text.starts_with("pipe:") || !is_files_proxy(real)) return item;
    item->names_proxy = !entry.portrait || !entry.portrait->link;
    if (!item->names_proxy) item->text = *entry.portrait->link;
    return item->text.empty() ? tl::unexpected(EIO) : item;
  }

  Found in_descriptors(const Entry& entry, const std::string& real, Steps steps) const {
    if (!steps.empty()) return descriptor(entry, fmt::format("{}/{}", real, steps.front()));
    Item item{S_IFDIR | 0500, owner_};
    if (!wants_contents_) return item;
    if (!may_pry_) return tl::unexpected(EACCES);
    for (std::string& name : list_real(real)) item.names.emplace_back(std::move(name), S_IFLNK);
    return item;
  }

  // The core does not know which thread forked a child, so they are all the first one's.
  std::string children_of(const Subject& subject) const {
    std::string text;
    for (const auto& [pid, entry] : known_) {
      if (entry.row.ppid == subject.id) text += fmt::format("{} ", pid);
    }
    return text;
  }

  const Path& path_;
  const bool wants_contents_;
  const Caller& caller_;
  const Entries& known_;
  // Of the process that the path is in.
  Uid owner_ = root_uid;
  bool may_pry_ = false;
  mutable bool is_copy_ = false;
  std::vector<ThreadIds> threads_;
};

}  // namespace

std::optional<std::uint32_t> needs_of(const Path& path, Depth depth, const Caller& caller) {
  const bool wants_contents = depth == Depth::contents;
  if (wants_contents && (path.empty() || path.back() == "children")) return 0;
  const std::uint32_t pid = path.empty() ? 0 : number_in(path.front());
  if (!is_cluster_pid(pid)) return std::nullopt;
  const bool names_relatives = wants_contents && (path.back() == "stat" || path.back() == "status");
  if (caller.is(pid) && !names_relatives) return std::nullopt;
  return pid;
}

bool is_constant(const Path& path) {
  return path.empty() || (number_in(path.front()) == 0 && !is_machines_text(path));
}

OrErrno<Item> find(const Path& path, Depth depth, const Caller& caller, const Entries& known) {
  return Finder(path, depth, caller, known).find();
}

}  // namespace vproc::procview
