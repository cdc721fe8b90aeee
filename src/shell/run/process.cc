#include "shell/run/process.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <climits>
#include <cstring>

#include "base/only_at_home.h"
#include "base/refused_mount.h"
#include "shell/run/like_machines.h"
#include "shell/run/local_things.h"
#include "ties/locality.h"

namespace vproc::shell {
namespace {

std::optional<std::uint64_t> file_size_limit(const Settings& settings) {
  const auto limit = std::ranges::find(settings.limits, RLIMIT_FSIZE, &ResourceLimit::resource);
  if (limit == settings.limits.end() || limit->soft == RLIM_INFINITY) return std::nullopt;
  return limit->soft;
}

// In the other files of /proc/self, such as `mounts` and `cgroup`, a shell is like the agent that opens them.
bool is_about_caller(std::string_view path) {
  constexpr std::array names{"cmdline", "comm", "stat", "statm", "status"};
  const std::string_view folder = path.substr(0, path.rfind('/'));
  return (folder == "/proc/self" || folder == "/proc/thread-self") && folder != path &&
         std::ranges::count(names, path.substr(folder.size() + 1)) != 0;
}

// Only a job's own /proc has this name, and the agent looks there only for a path that begins with a PID.
constexpr std::string_view mark_of_jobs_proc = "/proc/1/../.real";
constexpr std::string_view own_folder = "/proc/self/cwd/";

// A path below /proc/self/cwd becomes relative, so that it follows a folder that has been renamed.
std::string_view without_own_folder(std::string_view path) {
  if (!path.starts_with(own_folder)) return path;
  const std::size_t rest = path.find_first_not_of('/', own_folder.size());
  return rest == path.npos ? "." : path.substr(rest);
}

using Use = likeness::FileUse::Kind;

likeness::FileUse use_of(std::string_view path, Use kind, bool follows_last = true) {
  return {std::string(without_own_folder(path).substr(0, PATH_MAX)), kind, follows_last};
}

constexpr std::size_t max_spare_bytes = 1 << 16;
constexpr std::size_t max_answers = 4096;
constexpr std::size_t max_complaint = 1 << 16;

}  // namespace

Process::Process(State& its_state, Vproc& its_vproc, Services& node_services)
    : state(its_state), self(its_vproc), services(node_services), fuel(services.options.slice) {
  if (state.scratch == nullptr) state.scratch = std::move(services.spare_scratch);
  if (state.scratch == nullptr) state.scratch = std::make_unique<Scratch>();
}

Process::~Process() {
  Scratch& used = scratch();
  if (!used.is_idle()) return;
  const std::size_t kept = used.words.capacity() * sizeof(Text) + used.open.text.capacity() +
                           used.open.pattern.capacity() + used.input.capacity();
  used.progress = {};
  if (kept <= max_spare_bytes) services.spare_scratch = std::move(state.scratch);
  state.scratch.reset();
}

JobTable& Process::jobs() {
  if (state.jobs == nullptr) state.jobs = std::make_unique<JobTable>();
  return *state.jobs;
}

Text Process::pop_word() {
  require_intact(!scratch().words.empty());
  Text word = std::move(scratch().words.back());
  scratch().words.pop_back();
  return word;
}

void Process::check_size(std::size_t bytes) const {
  if (bytes > services.options.max_process_bytes / 4) raise_error("Out of space: a string is too long");
}

Variable& Process::writable(const Name& name) {
  Variable& variable = state.variables.modify(name);
  if (variable.read_only) raise_error("{}: is read only", name.text.view());
  variable.from_getopts = false;
  return variable;
}

Variable& Process::assign(const Name& name, Text value) {
  Variable& variable = writable(name);
  variable.value = std::move(value);
  variable.is_set = true;
  variable.exported = variable.exported || has(Option::allexport);
  return variable;
}

void Process::unset(const Name& name) {
  if (state.variables.find(name) != nullptr) writable(name) = {.name = name.text, .hash = name.hash};
}

std::string_view Process::value_of(const Name& name, std::string_view if_unset) const {
  const Text* value = state.variables.value(name);
  return value != nullptr ? value->view() : if_unset;
}

void Process::write(int descriptor, std::string text, std::string_view builtin, bool is_tested) {
  if (text.empty()) return;
  burn(text.size());
  Io io = Io::write(state.descriptors.get(descriptor), std::move(text), {file_size_limit(*state.settings)});
  if (is_tested) io = std::move(io).tested();
  scratch().effects.push_back({std::move(io), Text(builtin)});
}

std::uint32_t Process::line() const {
  const Position& at = state.at;
  if (at.code == nullptr) return 0;
  return at.code->instructions[std::min<std::size_t>(at.next, at.code->instructions.size() - 1)].line;
}

std::string Process::complaint(std::string_view message) const {
  message = message.substr(0, max_complaint);
  if (state.at.code == nullptr) return fmt::format("{}: {}\n", state.settings->name.view(), message);
  return fmt::format("{}: {}: {}\n", state.at.code->file.view(), line(), message);
}

void Process::complain(std::string_view message) { write(2, complaint(message)); }

void Process::remember(std::optional<IoResult> result) {
  if (!result) throw Suspended{};
  require_answer(result->error);
  if (result->error == only_at_home) go_home(*this);
  if (result->error == refused_mount)
    throw ShellError{.message = std::string(describe_errno(refused_mount)), .is_fatal = true};
  if (scratch().answers.size() == max_answers) raise_error("the command looks at too many files");
  burn(1024 + result->data.size() + result->names.size() * bytes_per_fuel);
  scratch().answers.push_back({result->error, std::move(result->data), std::move(result->stream),
                               result->status, std::move(result->names), result->count});
}

void Process::check_folder() {
  if (asked_ == scratch().answers.size() && !scratch().io) require_like_machine(*this);
}

void Process::check_file(const likeness::FileUse& use) {
  if (asked_ != scratch().answers.size() || scratch().io || use.path.empty()) return;
  if (!use.path.starts_with('/')) require_like_machine(*this);
  require_like_file(*this, use);
}

// A script must not take a folder that is out of our reach for an empty one.
void Process::fail_for_folder() const {
  throw ShellError{
      fmt::format("cannot use the working directory, {}: it has been moved or removed, or node {} "
                  "cannot reach it",
                  state.settings->folder.logical_path, number_of(self.node())),
      ShellError{}.status, /*is_fatal=*/true};
}

// Without an answer the old path stands, and a node that does not find the folder there searches for it.
void Process::follow_folder() {
  if (!state.may_have_moved_folder && !scratch().io) return;
  const std::optional<IoResult> found = perform([&] { return Io::locate(state.settings->folder); });
  if (!found) throw Suspended{};
  state.may_have_moved_folder = false;
  const std::string& path = found->data;
  if (found->error == 0 && path.ends_with(removed_mark)) unshare(state.settings).folder.is_removed = true;
  if (found->error != 0 || path == state.settings->folder.path || !path.starts_with('/') ||
      path.ends_with(removed_mark))
    return;
  unshare(state.settings).folder.path = path;
  if (services.options.locality != nullptr) note_directory(*this, path);
}

void Process::glance_at_folder() {
  if (state.glanced_in_vain) return;
  try {
    follow_folder();
  } catch (const Suspended&) {
    services.streams.lose_patience(scratch().io);
    if (scratch().io.holds_up()) throw;
    scratch().io = {};
    state.glanced_in_vain = true;
  }
}

std::string Process::absolute(std::string_view path) const {
  // No file has an empty name, or this one.
  if (path.empty()) return "/dev/null/";
  path = without_own_folder(path).substr(0, PATH_MAX);  // Which is as much too long as anything longer.
  if (path.starts_with('/')) return std::string(path);
  const std::string& directory = state.settings->folder.path;
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", path);
}

std::string Process::through_descriptor(std::string_view path) {
  const std::size_t number = path.find("/fd/");
  const std::size_t rest = number == path.npos ? number : path.find('/', number + std::strlen("/fd/"));
  if (rest == path.npos) return {};
  const Stream named = state.descriptors.get(descriptor_named_by(path.substr(0, rest)).value_or(-1));
  if (services.streams.type_of(named) != S_IFDIR) return {};
  const auto folder = decode<OpenFileStatus>(ask([&] { return Io::on_file(named, {}); }).data);
  if (!folder || !folder->path.starts_with('/') || folder->path.ends_with(removed_mark)) return {};
  const Answer& named_so = ask([&] { return Io::stat(folder->path, true, state.descriptors); });
  if (named_so.error != 0 || named_so.status.inode != folder->file.inode) return {};
  return folder->path + std::string(path.substr(rest, PATH_MAX));
}

const Answer& Process::stat(std::string_view path, bool follow_link) {
  if (const std::string real = through_descriptor(path); !real.empty()) return stat(real, follow_link);
  return ask_to_use(use_of(path, Use::read, follow_link),
                    [&] { return Io::stat(absolute(path), follow_link, state.descriptors); });
}

const Answer& Process::list(std::string_view path) {
  if (const std::string real = through_descriptor(path); !real.empty()) return list(real);
  const Answer& listing = ask_to_use(use_of(path, Use::list), [&] { return Io::list(absolute(path)); });
  if (path != "/dev/fd/" && path != "/proc/self/fd/") return listing;
  Answer& own = scratch().answers[asked_ - 1] = {};
  for (const Descriptors::Entry& entry : state.descriptors.entries())
    own.names.push_back(std::to_string(entry.fd));
  std::ranges::sort(own.names);
  return own;
}

bool Process::can_access(std::string_view path, int mode) {
  if (const std::string real = through_descriptor(path); !real.empty()) return can_access(real, mode);
  const int error = ask_to_use(use_of(path, Use::read), [&] {
                      return Io::access(absolute(path), mode, state.descriptors);
                    }).error;
  return error == 0;
}

const Answer& Process::open_once(std::string_view path, int flags) {
  if (scratch().io && has_signal()) scratch().io.interrupt();
  const Use kind = ties::may_change_file(flags) ? Use::change : Use::read;
  likeness::FileUse use = use_of(path, kind);
  use.is_opened = true;
  const Answer& opened = ask_to_use(use, [&] {
    Io io = Io::open(absolute(path), flags, 0666 & ~state.settings->umask, state.descriptors);
    if (has_signal()) io.interrupt();
    return io;
  });
  if (opened.error == EINTR) throw Interrupted{};
  return opened;
}

// As on Linux, /dev/fd/N of a regular file is opened anew: by the file's own path, or else at its home.
const Answer* Process::open_anew(std::string_view path, int flags) {
  const Stream named = state.descriptors.get(descriptor_named_by(path).value_or(-1));
  if (services.streams.type_of(named) != S_IFREG) return nullptr;
  const auto describe = [this](const Stream& file) {
    return decode<OpenFileStatus>(ask([&] { return Io::on_file(file, {}); }).data).value_or(OpenFileStatus{});
  };
  const OpenFileStatus old = describe(named);
  if (old.path.empty()) return nullptr;
  // `echo >/dev/stderr` leaves the earlier output of a detached job alone, since its user chose no file for
  // that. The script may have put it under any descriptor.
  const bool may_be_jobs_log =
      self.job().is_detached && (old.flags & O_APPEND) != 0 && Streams::may_be_jobs_log(named);
  if (may_be_jobs_log && flags != O_RDONLY) return nullptr;
  if ((flags & O_EXCL) != 0) {
    if (asked_ == scratch().answers.size()) remember(IoResult{.error = EEXIST});
    return &scratch().answers[asked_++];
  }
  const auto open_at_home = [&] {
    const FileCall call{.kind = FileCall::Kind::open_anew, .size = static_cast<std::uint64_t>(flags)};
    return &ask([&] { return Io::on_file(named, call); });
  };
  // One kernel should make all the writes to a client's file.
  if (named->kind() == Description::Kind::client) {
    if (const Answer* made = open_at_home(); made->error != EACCES && made->error != ESPIPE) return made;
  }
  // Nothing is made or emptied until the path is known to lead to that file.
  const std::size_t index = asked_;
  const Stream anew =
      ask([&] { return Io::open(old.path, flags & ~(O_CREAT | O_TRUNC), 0, state.descriptors); }).stream;
  if (anew == nullptr || !old.is_same_file(describe(anew))) return open_at_home();
  if ((flags & O_TRUNC) != 0) {
    const Answer& emptied = ask([&] { return Io::on_file(anew, {FileCall::Kind::truncate}); });
    if (emptied.error != 0) return &emptied;
  }
  return &scratch().answers[index];
}

const Answer& Process::open(std::string_view path, int flags) {
  if (const std::string real = through_descriptor(path); !real.empty()) return open(real, flags);
  if (const Answer* anew = open_anew(path, flags)) return *anew;
  if (is_about_caller(path) &&
      ask([] { return Io::stat(std::string(mark_of_jobs_proc), true, {}); }).error == 0)
    return open_once(fmt::format("/proc/{}{}", self.pid().number, path.substr(path.rfind('/'))), flags);
  const std::string place = prepare_to_open(*this, path);
  const int error = open_once(path, flags).error;
  const std::size_t first = asked_ - 1;
  // A link may lead to one of our descriptors, which the agent does not have.
  if ((error == ELOOP || error == ENOENT) && (flags & O_NOFOLLOW) == 0) {
    const std::vector<std::string> ends = ask([&] { return Io::follow({absolute(path)}); }).names;
    if (!ends.empty() && ends.front().starts_with("/proc/self/fd/")) return open_once(ends.front(), flags);
  }
  const Answer& opened = scratch().answers[first];
  note_opened(*this, place, flags, opened);
  return opened;
}

std::string join(std::span<const Text> words, std::size_t limit) {
  std::string text;
  for (const Text& word : words) {
    if (&word != words.data()) text += ' ';
    if (text.size() >= limit) break;
    text += word.view().substr(0, limit - text.size());
  }
  return text;
}

}  // namespace vproc::shell
