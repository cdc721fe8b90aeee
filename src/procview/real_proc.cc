#include "procview/real_proc.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <sstream>
#include <thread>

#include "os/fd.h"

namespace vproc::procview {
namespace {

std::istringstream after(const std::string& text, std::string_view key) {
  const std::size_t at = text.find(key);
  return std::istringstream(at == text.npos ? "" : text.substr(at + key.size()));
}

struct Call {
  long number = 0;
  std::array<std::uint64_t, 3> arguments{};
};

// The kernel shows a thread's call only once it sleeps, and this one is about to.
std::optional<Call> call_of(std::int32_t thread) {
  const auto give_up_at = std::chrono::steady_clock::now() + 5s;
  for (Duration pause = 10us; std::chrono::steady_clock::now() < give_up_at;
       pause = std::min<Duration>(2 * pause, 1ms)) {
    std::istringstream text(read_real(fmt::format("{}/syscall", thread)));
    if (text.view().empty()) break;
    if (Call call; text >> call.number) {
      for (std::uint64_t& argument : call.arguments) text >> std::hex >> argument;
      return call;
    }
    std::this_thread::sleep_for(pause);
  }
  return std::nullopt;
}

}  // namespace

std::string read_real(const std::string& path) {
  const os::Fd file(open(("/proc/" + path).c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 8192> piece{};
  for (ssize_t size = 0; (size = read(file.get(), piece.data(), piece.size())) > 0;)
    text.append(piece.data(), size);
  return text;
}

std::string read_real_link(const std::string& path) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/" + path, ignored);
}

std::vector<std::string> list_real(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/" + path, error), end; entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  return names;
}

std::uint32_t real_mode(const std::string& path) {
  struct stat found {};
  return lstat(("/proc/" + path).c_str(), &found) == 0 ? found.st_mode : 0;
}

bool is_files_proxy(const std::string& link_to_pipe) {
  struct stat pipe {};
  return stat(("/proc/" + link_to_pipe).c_str(), &pipe) == 0 &&
         (pipe.st_mode & ALLPERMS) == mode_of_files_proxy;
}

const std::string& this_machine() {
  static const std::string name = read_real("sys/kernel/random/boot_id") + read_real_link("self/ns/pid");
  return name;
}

// The name is in brackets, and may hold anything.
StatLine::StatLine(std::string_view text) : fields_(state, "0") {
  const std::size_t open = text.find('('), close = text.rfind(')');
  if (open < close && close != text.npos) {
    fields_[name] = text.substr(open + 1, close - open - 1);
    const std::string rest(text.substr(close + 1));
    for (const auto field : absl::StrSplit(rest, absl::ByAnyChar(" \n"), absl::SkipEmpty()))
      fields_.emplace_back(field);
  }
  fields_.resize(std::max<std::size_t>(fields_.size(), count + 1), "0");
}

std::uint64_t StatLine::number(Field field) const {
  return std::strtoull(fields_[field].c_str(), nullptr, 10);
}

std::string StatLine::text() const {
  return fmt::format("{} ({}) {}\n", fields_[pid], fields_[name],
                     fmt::join(fields_.begin() + state, fields_.end(), " "));
}

std::optional<Portrait> portray(Program program, bool is_brief) {
  const std::string folder = fmt::format("{}/", program.real_pid());
  Portrait portrait{.program = std::move(program),
                    .machine = this_machine(),
                    .statm = read_real(folder + "statm"),
                    .cmdline = read_real(folder + "cmdline"),
                    .exe = read_real_link(folder + "exe"),
                    .cwd = read_real_link(folder + "cwd")};
  const std::size_t longest = is_brief ? Portrait::brief_cmdline : Portrait::longest_cmdline;
  portrait.is_cmdline_cut = portrait.cmdline.size() > longest;
  if (portrait.is_cmdline_cut) portrait.cmdline.resize(longest);
  portrait.stat = read_real(folder + "stat");
  if (portrait.stat.empty()) return std::nullopt;
  return portrait;
}

bool is_within_reach(const Portrait& portrait) {
  if (portrait.machine != this_machine()) return false;
  const StatLine now(read_real(fmt::format("{}/stat", portrait.program.real_pid())));
  return now.number(StatLine::start_time) == StatLine(portrait.stat).number(StatLine::start_time);
}

// A first thread that has ended before the others has no memory either.
bool has_left(const Portrait& portrait) {
  const StatLine now(read_real(fmt::format("{}/stat", portrait.program.real_pid())));
  const bool has_other_threads =
      now.number(StatLine::threads) > 1 && !is_killed(portrait.program.threads.back().real);
  return now.number(StatLine::size) == 0 && !has_other_threads;
}

std::optional<bool> is_reading_link(std::int32_t thread) {
  const std::optional<Call> call = call_of(thread);
  if (!call) return std::nullopt;
  return call->number == SYS_readlink || call->number == SYS_readlinkat;
}

bool is_reading_without_links(std::int32_t thread) {
  const std::optional<Call> call = call_of(thread);
  if (!call || (call->number != SYS_open && call->number != SYS_openat)) return false;
  return (call->arguments.at(call->number == SYS_open ? 1 : 2) & (O_NOFOLLOW | O_ACCMODE)) == O_NOFOLLOW;
}

bool is_killed(std::int32_t thread) {
  std::uint64_t pending = 0;
  after(read_real(fmt::format("{}/status", thread)), "\nSigPnd:") >> std::hex >> pending;
  return (pending & 1U << (SIGKILL - 1)) != 0;
}

// A program that has come from another machine has a time namespace, whose clocks began at another moment.
Duration boot_time_for(std::int32_t thread) {
  const auto offset_of = [](const std::string& folder) -> Duration {
    std::int64_t seconds = 0, nanoseconds = 0;
    after(read_real(folder + "/timens_offsets"), "boottime") >> seconds >> nanoseconds;
    return seconds * 1s + nanoseconds * 1ns;
  };
  static const Duration machines = [&] {
    timespec up{};
    clock_gettime(CLOCK_BOOTTIME, &up);
    return std::chrono::system_clock::now().time_since_epoch() - (up.tv_sec * 1s + up.tv_nsec * 1ns) +
           offset_of("self");
  }();
  return machines - offset_of(std::to_string(thread));
}

}  // namespace vproc::procview
