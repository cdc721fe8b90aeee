#include "native/trace/procfs.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <sstream>

#include "agent/orders.h"
#include "native/trace/real_fd.h"

namespace vproc::native::procfs {
namespace {

std::uint64_t number(std::string_view text, int base) {
  std::uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, base);
  return value;
}

std::string_view after(std::string_view text, std::string_view key) {
  const std::size_t at = text.find(key);
  if (at == text.npos) return {};
  return text.substr(std::min(text.find_first_not_of(" \t", at + key.size()), text.size()));
}

// "7fc324615000-7fc32463b000 r--p 00000000 fe:00 332835     /usr/lib/libc.so.6"
Mapping parse_mapping(std::string_view line) {
  std::vector<std::string_view> words = split(line, ' ');
  const auto allows = [&](char right) { return words[1].find(right) != line.npos; };
  return {
      .start = number(words[0], 16),
      .end = field(words[0], "-", 16),
      .offset = number(words[2], 16),
      .inode = number(words[4], 10),
      .protection =
          (allows('r') ? PROT_READ : 0) | (allows('w') ? PROT_WRITE : 0) | (allows('x') ? PROT_EXEC : 0),
      .shared = allows('s'),
      .grows_down = words.back() == "[stack]",
      .name = words.size() > 5 ? std::string(words[5].begin(), line.end()) : "",
  };
}

// "VmFlags: rd wr mr mw me gd ac"
void parse_flags(std::string_view line, Mapping& mapping) {
  const auto has = [line](std::string_view flag) { return line.find(flag) != line.npos; };
  mapping.grows_down = has(" gd");
  mapping.is_locked = has(" lo");
  mapping.locks_on_fault = has(" lf");
  mapping.wants_huge_pages = has(" hg");
  if (has(" wf")) mapping.advice.push_back(MADV_WIPEONFORK);
  if (has(" dc")) mapping.advice.push_back(MADV_DONTFORK);
  if (has(" dd")) mapping.advice.push_back(MADV_DONTDUMP);
}

std::vector<Mapping> parse_mappings(std::string_view text) {
  std::vector<Mapping> all;
  for (const std::string_view line : split(text, '\n')) {
    if (std::isupper(line.front()) == 0) {
      all.push_back(parse_mapping(line));
    } else if (line.starts_with("Anonymous:") || line.starts_with("Swap:")) {
      all.back().has_own_pages |= field(line, ":") != 0;
    } else if (line.starts_with("VmFlags:")) {
      parse_flags(line, all.back());
    }
  }
  std::erase_if(all, [](const Mapping& mapping) { return mapping.name == "[vsyscall]"; });
  return all;
}

template <class T>
using ByName = std::map<std::string, T, std::less<>>;
struct Seen {
  ByName<std::string> texts, links;
  ByName<std::optional<std::vector<int>>> listings;
  ByName<std::optional<Inode>> inodes;
};
thread_local std::map<pid_t, Seen> still_threads;

// A look that has failed is made again.
template <class T, class Look>
T once(pid_t tid, ByName<T> Seen::*kind, std::string_view name, Look look) {
  const auto still = still_threads.find(tid);
  if (still == still_threads.end()) return look(path(tid, name));
  ByName<T>& seen = still->second.*kind;
  if (const auto known = seen.find(name); known != seen.end()) return known->second;
  T found = look(path(tid, name));
  if (found != T()) seen.emplace(name, found);
  return found;
}

std::string text_in(const RealFd& file) {
  std::string text;
  char piece[16 << 10];
  ssize_t size = 0;
  while ((size = pread(file.get(), piece, sizeof piece, std::ssize(text))) > 0) text.append(piece, size);
  if (size < 0) text.clear();  // A part must not pass for the whole.
  return text;
}

std::string text_at(const std::string& path) { return text_in(RealFd::open(path, O_RDONLY)); }

std::string target_of(const std::string& link) {
  char bytes[PATH_MAX];
  const ssize_t size = readlink(link.c_str(), bytes, sizeof bytes);
  std::string target(bytes, std::max<ssize_t>(size, 0));
  // A program reaches the machine's /proc by links in the job's, which are there on any node.
  static const std::string real = fmt::format("/proc/{}/", agent::real_proc_name);
  if (target.starts_with(real)) target.replace(0, real.size(), "/proc/");
  return target;
}

std::optional<std::vector<int>> numbers_at(const std::string& path) {
  const RealFd folder = RealFd::open(path, O_RDONLY | O_DIRECTORY);
  if (!folder) return std::nullopt;
  std::vector<int> numbers;
  alignas(dirent64) std::array<char, 4 << 10> entries;
  for (ssize_t size = 0; (size = getdents64(folder.get(), entries.data(), entries.size())) != 0;) {
    if (size < 0 && errno == ENOENT) break;  // It has ended.
    if (size < 0) return std::nullopt;
    for (ssize_t at = 0; at < size;) {
      const auto& entry = reinterpret_cast<const dirent64&>(entries[at]);
      if (entry.d_name[0] != '.') numbers.push_back(static_cast<int>(number(entry.d_name, 10)));
      at += entry.d_reclen;
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::optional<Inode> inode_at(const std::string& link) {
  struct statx found {};
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &found) != 0)
    return std::nullopt;
  return Inode{makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino,
               static_cast<std::uint32_t>(found.stx_mode & S_IFMT)};
}

}  // namespace

void note_still(pid_t tid) { still_threads[tid] = {}; }
void forget_still(pid_t tid) { still_threads.erase(tid); }
void forget_all_still() { still_threads.clear(); }

std::string path(pid_t tid, std::string_view name) {
  return std::string("/proc/").append(tid == self ? "self" : std::to_string(tid)).append("/").append(name);
}

std::string read(pid_t tid, std::string_view name) { return text_at(path(tid, name)); }

std::string read_link(pid_t tid, std::string_view name) { return once(tid, &Seen::links, name, target_of); }

std::optional<std::vector<int>> all_numbers_in(pid_t tid, std::string_view name) {
  return once(tid, &Seen::listings, name, numbers_at);
}

std::vector<int> numbers_in(pid_t tid, std::string_view name) {
  return all_numbers_in(tid, name).value_or(std::vector<int>{});
}

bool is_signalfd(pid_t tid, int fd) {
  return read_link(tid, fmt::format("fd/{}", fd)) == "anon_inode:[signalfd]";
}

int lowest_free_descriptor(pid_t tid) {
  int fd = 0;
  for (const int used : numbers_in(tid, "fd")) fd += used == fd ? 1 : 0;
  return fd;
}

std::vector<std::string> strings_in(pid_t tid, std::string_view name) {
  std::vector<std::string> strings = absl::StrSplit(once(tid, &Seen::texts, name, text_at), '\0');
  strings.pop_back();  // Each ends in a zero.
  return strings;
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (const auto piece :
       absl::StrSplit(absl::string_view(text.data(), text.size()), separator, absl::SkipEmpty())) {
    pieces.emplace_back(piece.data(), piece.size());
  }
  return pieces;
}

std::uint64_t field(std::string_view text, std::string_view key, int base) {
  return number(after(text, key), base);
}

bool waits_at_fifo(pid_t tid) {
  const std::string wait = read(tid, "wchan");
  return wait == "wait_for_partner" || wait == "fifo_open";
}

// It costs more to open than to read, so the last few are kept. That of a thread which has been collected
// reads as an error, even if another has its ID.
std::string status_text(pid_t tid) {
  struct Open {
    pid_t tid = 0;
    RealFd file;
  };
  thread_local std::array<Open, 4> opens;
  auto* open = std::ranges::find(opens, tid, &Open::tid);
  std::string text = open != opens.end() ? text_in(open->file) : "";
  if (open == opens.end()) --open;
  if (text.empty()) {
    *open = Open();
    *open = {tid, RealFd::open(path(tid, "status"), O_RDONLY)};
    text = text_in(open->file);
  }
  std::rotate(opens.begin(), open, open + 1);
  return text;
}

ThreadStatus status(pid_t tid) {
  const std::string text = status_text(tid);
  const std::string_view state = after(text, "\nState:");
  return {.state = state.empty() ? 'X' : state.front(),
          .pending_for_thread = field(text, "\nSigPnd:", 16),
          .pending_for_process = field(text, "\nShdPnd:", 16),
          .blocked = field(text, "\nSigBlk:", 16),
          .ignored = field(text, "\nSigIgn:", 16),
          .caught = field(text, "\nSigCgt:", 16),
          .has_memory = !after(text, "\nVmSize:").empty()};
}

// "Uid:	0	0	0	0". One that has ended is given the kernel's overflow user, and so not
// root.
std::vector<pid_t> inner_ids(pid_t tid) {
  static const std::string ours = read_link(self, "ns/pid");
  if (read_link(tid, "ns/pid") == ours) return {};
  const std::string text = read(tid, "status");
  const std::string_view rest = after(text, "\nNSpid:");
  std::vector<pid_t> ids;
  for (const std::string_view id : split(rest.substr(0, rest.find('\n')), '\t'))
    ids.push_back(static_cast<pid_t>(number(id, 10)));
  if (!ids.empty()) ids.erase(ids.begin());
  return ids;
}

UserIds user_ids(pid_t tid) {
  constexpr std::uint32_t nobody = 65534;
  const std::string status = read(tid, "status");
  std::istringstream line{std::string(after(status, "\nUid:"))};
  std::uint32_t real = 0, effective = 0, saved = 0;
  if (!(line >> real >> effective >> saved)) real = effective = saved = nobody;
  // Anybody has every capability in a user namespace of their own.
  const bool has_cap_kill = (field(status, "\nCapEff:", 16) >> CAP_KILL & 1) != 0 &&
                            read_link(tid, "ns/user") == read_link(self, "ns/user");
  return {Uid{real}, Uid{effective}, Uid{saved}, has_cap_kill};
}

// A heading, and then a line for each resource in order, with its name in the first 26 columns.
std::vector<ResourceLimit> limits(pid_t tid) {
  constexpr std::size_t name_width = 26;
  const auto amount = [](std::string_view word) {
    return word == "unlimited" ? RLIM_INFINITY : number(word, 10);
  };
  const std::string text = read(tid, "limits");
  const std::vector<std::string_view> lines = split(text, '\n');
  std::vector<ResourceLimit> all;
  for (int resource = 0; resource + 1 < std::ssize(lines); ++resource) {
    const std::vector<std::string_view> words = split(lines[resource + 1].substr(name_width), ' ');
    all.push_back({resource, amount(words.at(0)), amount(words.at(1))});
  }
  return all;
}

Duration clock_offset(pid_t tid, std::string_view clock) {
  std::istringstream line{std::string(after(read(tid, "timens_offsets"), clock))};
  std::int64_t seconds = 0, nanoseconds = 0;
  line >> seconds >> nanoseconds;
  return seconds * 1s + nanoseconds * 1ns;
}

int flags_of(pid_t tid, int fd) {
  return static_cast<int>(field(read(tid, fmt::format("fdinfo/{}", fd)), "flags:", 8)) & ~O_CLOEXEC;
}

std::optional<Inode> inode_behind(pid_t tid, int fd) {
  return once(tid, &Seen::inodes, "fd/" + std::to_string(fd), inode_at);
}

bool program_wants_other_rights(pid_t pid, uid_t user) {
  struct statx found {};
  if (user == 0 ||
      statx(AT_FDCWD, path(pid, "exe").c_str(), AT_STATX_DONT_SYNC, STATX_MODE | STATX_UID, &found) != 0)
    return false;
  return (found.stx_mode & S_ISUID) != 0 && found.stx_uid != user;
}

std::vector<Mapping> mappings(pid_t tid) { return parse_mappings(read(tid, "smaps")); }

std::vector<Mapping> brief_mappings(pid_t tid) { return parse_mappings(read(tid, "maps")); }

std::uint64_t own_memory(pid_t tid) {
  const std::string text = read(tid, "status");
  return (field(text, "\nRssAnon:") + field(text, "\nVmSwap:")) << 10;
}

}  // namespace vproc::native::procfs
