// Calls that make or look for a thing of the machine's own. They run as they were made, and the core is told
// what came of them. They are trapped only on a cluster that may have several machines.
#include <linux/magic.h>
#include <linux/openat2.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <cstring>
#include <filesystem>

#include "files/acting_as.h"
#include "files/links.h"
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"
#include "native/process/surroundings.h"
#include "native/trace/filter.h"
#include "native/trace/name_calls.h"

namespace vproc::native::calls {
namespace {

using Kind = Thing::Kind;
using Use = Bond::Use;

constexpr int no_folder_argument = -1;
constexpr Duration usual_open = 50ms;  // One that takes longer may be waiting at a FIFO.
// A stand-in is known by this time of access, under any name and on any node. Reading leaves a time in the
// future alone.
constexpr timespec mark_of_stand_in{.tv_sec = INT32_MAX - 1, .tv_nsec = 0};

const ties::Places& places_of(const Syscall& call) { return *call.process.services().places; }

// It may have links and ".." in it.
std::string absolute(const Syscall& call, int folder, std::string path) {
  if (path.empty() || path.starts_with('/')) return path;
  const std::string base =
      procfs::read_link(call.tracee.tid(), folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder));
  return fmt::format("{}/{}", base, path);
}

std::string path_argument(const Syscall& call, int folder_index, int path_index) {
  const int folder = folder_index == no_folder_argument ? AT_FDCWD : call.int_arg(folder_index);
  return absolute(call, folder, string_at(call, call.arg(path_index)));
}

void note_made(const Syscall& call, Made made) {
  made.maker = maker_of(call);
  call.self.note(std::move(made));
}

// Whether the program is a cp, mv or rm that will do away with a file of that name, whatever it holds. These
// look at the name first, just as a program does that would keep an older file.
bool is_to_overwrite(const Syscall& call, const std::string& path) {
  const std::string binary = procfs::read_link(call.tracee.tid(), "exe");
  const bool removes = binary.ends_with("/bin/rm");
  if (!removes && !binary.ends_with("/bin/cp") && !binary.ends_with("/bin/mv")) return false;
  const std::vector<std::string> words = procfs::strings_in(call.tracee.tid(), "cmdline");
  bool is_forced = false;
  for (const std::string& word : words) {
    if (word.find("..") != word.npos) return false;  // The path has been shortened without following links.
    if (!word.starts_with('-') || word == "--") continue;
    if (word.find_first_not_of("afprRTv", 1) != word.npos) return false;
    is_forced |= word.find('f') != word.npos;
  }
  // The job's agent at home may remove the file in its place.
  if (removes || words.empty()) return is_forced && is_unconfined(call.process);
  const std::string target = ties::normal_path(absolute(call, AT_FDCWD, words.back()));
  return path == target || path.starts_with(target + '/');
}

// Whether that is one of the arguments, of which the first that named nothing keeps the program here.
bool is_missing_argument(const Syscall& call, const std::string& path) {
  if (call.process.traits.given.empty()) return false;
  const auto paths = places_of(call).named_in(procfs::strings_in(call.tracee.tid(), "cmdline"));
  return std::ranges::count(paths, path) != 0 && std::ranges::count(paths, call.process.traits.given) != 0;
}

// Has the call made again if the process is being moved to the thing.
Task seek(Syscall& call, Sought sought, std::optional<FileAtHome>* file = nullptr) {
  const long result = call.result();
  Vproc::CallResult reply;
  co_await call.ask([&] { call.self.seek(sought); }, &reply);
  call.answer(result);
  if (file != nullptr) *file = reply.file;
  if (reply.error == Error::interrupted) co_await await_departure(call);
}

// For a call that has taken that name from a file.
Task clear_at_home(Syscall& call, std::string path, bool is_plain) {
  if (call.process.is_known_to_be_home || ties::is_systems(path)) co_return;
  const Sought sought{.aim = Sought::Aim::clear,
                      .thing = {Kind::file, std::move(path)},
                      .only_asks = !is_plain || !is_unconfined(call.process)};
  co_await seek(call, sought);
}

// On another thread, since it may wait for a file server.
template <class T, class Work>
Task off_thread(Syscall& call, const std::string& lane, Work work, T& result) {
  const auto found = std::make_shared<T>();
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(
        std::hash<std::string>{}(lane), [work] { return OrErrno<T>(work()); },
        [found, done](OrErrno<T> value) {
          if (value) *found = std::move(*value);
          done();
        });
  };
  co_await call.await(start);
  result = std::move(*found);
}

// A name in a local place, after the links on the way to it.
struct LocalName {
  std::string path;        // Empty unless it ties.
  std::uint32_t mode = 0;  // 0 if nothing has it.
  bool is_stand_in = false;
};

LocalName find_local_name(const ties::Places& places, std::string path) {
  while (path.ends_with('/')) path.pop_back();
  path = ties::normal_path(files::follow_links(std::string(ties::folder_of(path))) +
                           path.substr(ties::folder_of(path).size()));
  if (!places.is_inside(path) || places.is_untied(path)) return {};
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return {path};
  return {path, status.st_mode, S_ISDIR(status.st_mode) && status.st_atim.tv_sec == mark_of_stand_in.tv_sec};
}

Task locate(Syscall& call, std::string path, LocalName& found) {
  if (!path.starts_with('/')) co_return;
  const std::string lane(ties::folder_of(path));
  const auto work = [places = places_of(call), path] { return find_local_name(places, path); };
  co_await off_thread(call, lane, work, found);
}

// Without waiting for a file server.
bool surely_has_no_link(const std::string& path) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_CACHED};
  const long fd = syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how);
  if (fd < 0) return errno == ENOENT;
  close(static_cast<int>(fd));
  return true;
}

bool may_lead_to_local_place(const Syscall& call, const std::string& given) {
  const std::string path = ties::normal_path(given);
  return path.starts_with('/') &&
         (places_of(call).is_local(path) || (!ties::is_installed(path) && !surely_has_no_link(given)));
}

Task vet(Syscall& call, int folder_index, int path_index, local::Vet what, bool creates,
         bool* is_free = nullptr);
Task follow_argument(Syscall& call, int path_index, std::string given, bool follows_last = true);

// Home will not hear of what the call has done to a stand-in.
void note_change(const Syscall& call, const LocalName& before) {
  if (before.is_stand_in && call.result() == 0) call.self.note(Looked{before.path, Looked::How::stood_in});
}

bool give_acl(const RealFd& thing, const char* attribute, const std::string& acl) {
  return acl.empty() || fsetxattr(thing.get(), attribute, acl.data(), acl.size(), 0) == 0;
}

// For something new that only its owner may use. It stays so if its group would be the wrong one, or if it
// cannot have the model's access lists.
void give_rights_of(const FileAtHome& model, const RealFd& thing, const std::optional<Maker>& maker) {
  const files::ActingAs owner(maker);
  struct stat made {};
  if (owner.error() != 0 || fstat(thing.get(), &made) != 0 || made.st_uid != files::ActingAs::user() ||
      ((made.st_mode ^ model.mode) & S_IFMT) != 0)
    return;
  const bool is_alike_for_all = model.acl.empty() && (model.mode >> 3 & S_IRWXO) == (model.mode & S_IRWXO);
  if ((fchown(thing.get(), made.st_uid, model.gid) == 0 || is_alike_for_all) &&
      give_acl(thing, "system.posix_acl_default", model.default_acl) &&
      give_acl(thing, "system.posix_acl_access", model.acl))
    fchmod(thing.get(),
           (model.mode & (S_ISDIR(model.mode) ? ALLPERMS : ACCESSPERMS)) | (made.st_mode & S_IRWXU));
}

void give_folder_rights_of(const FileAtHome& model, const std::string& path,
                           const std::optional<Maker>& maker) {
  give_rights_of(model, RealFd::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW), maker);
}

// For a call that is about to make a name, where at home it would find a file or folder. If
// that may be closed to somebody, it is given as `model`, and the call makes something private.
Task keep_private(Syscall& call, std::string path, int mode_index, mode_t type,
                  std::optional<FileAtHome>& model) {
  auto how = call.number() == SYS_openat2 ? call.tracee.load<open_how>(call.arg(2)) : std::nullopt;
  if (how && (how->resolve & RESOLVE_IN_ROOT) != 0)
    path = absolute(call, call.int_arg(0), "./" + string_at(call, call.arg(1)));
  const std::uint64_t mode = how ? how->mode : call.arg(mode_index);
  if ((mode & (S_IRWXG | S_IRWXO)) == 0 || call.process.is_known_to_be_home ||
      !places_of(call).ties(ties::normal_path(path)))
    co_return;
  LocalName name;
  co_await locate(call, std::move(path), name);
  if (name.path.empty() || name.mode != 0) co_return;
  const Sought sought{.aim = Sought::Aim::describe,
                      .thing = {Kind::file, name.path},
                      .owner = maker_of(call).value_or(Maker{geteuid()}).uid,
                      .only_asks = true};
  while (!call.process.can_ask()) co_await call.changed();
  const auto reply = call.process.ask([&] { call.self.seek(sought); });
  while (!*reply) co_await call.changed();
  if ((*reply)->error == Error::refused) call.process.is_known_to_be_home = true;
  const std::optional<FileAtHome>& found = (*reply)->file;
  if (!found || (found->mode & S_IFMT) != type) co_return;
  if ((found->mode & S_IROTH) != 0 && found->acl.empty() && found->default_acl.empty()) co_return;
  model = found;
  if (type == S_IFDIR && local::is_kept_closed(found->mode)) {
    const auto mask = procfs::field(procfs::read(call.tracee.tid(), "status"), "Umask:", 8);
    if ((mode & ~mask & S_IXOTH) == 0) model->mode &= ~local::mark_of_kept_closed;
  }
  if (!how) co_return call.rewritten.set_arg(mode_index, mode & S_IRWXU);
  how->mode &= S_IRWXU;
  call.rewritten.set_arg(2, call.stash(*how));
  call.rewritten.set_arg(3, std::min<Address>(call.arg(3), sizeof *how));
}

// For a call that has failed for want of a name, which may be `path`.
Task seek_source(Syscall& call, std::string path) {
  LocalName name;
  if (places_of(call).is_inside(ties::normal_path(path))) co_await locate(call, std::move(path), name);
  if (name.path.empty() || name.mode != 0 || ties::is_systems(name.path)) co_return;
  const Sought sought{Sought::Aim::find, {Kind::file, name.path}};
  co_await seek(call, sought);
  if (!is_restart(call.result())) call.self.note(Looked{std::move(name.path), Looked::How::missed});
}

Task make_name(Syscall& call, std::string path, std::string source = "") {
  co_await call.run();
  if (call.result() == -ENOENT) co_return co_await seek_source(call, std::move(source));
  if (call.result() != 0) co_return;
  LocalName name;
  co_await locate(call, std::move(path), name);
  if (!name.path.empty()) note_made(call, {file_at(std::move(name.path))});
}

// What takes the place of an older thing is no more the caller's to have removed than that was.
Task rename(Syscall& call, std::string from, std::string to, int flags) {
  LocalName older, moved, source, target;
  const bool has_folders = call.number() != SYS_rename;
  for (const int end : {0, 1}) {
    const local::Vet name{.path = end == 0 ? from : to, .follows_last = false};
    if (call.is_answered() || !may_lead_to_local_place(call, name.path)) continue;
    co_await follow_argument(call, has_folders ? 2 * end + 1 : end, name.path, /*follows_last=*/false);
    if (!call.is_answered())
      co_await vet(call, has_folders ? 2 * end : no_folder_argument, has_folders ? 2 * end + 1 : end, name,
                   /*creates=*/end == 1);
  }
  if (call.is_answered() && call.result() != -ENOENT) co_return;
  if (!call.is_answered()) {
    if (may_lead_to_local_place(call, to)) co_await locate(call, to, older);
    if (may_lead_to_local_place(call, from)) co_await locate(call, from, moved);
    co_await call.run();
  }
  note_change(call, older);
  note_change(call, moved);
  if (call.result() == -ENOENT) co_return co_await seek_source(call, std::move(from));
  if (call.result() != 0) co_return;
  if (S_ISREG(moved.mode) && flags != RENAME_EXCHANGE && moved.path != older.path)
    co_await clear_at_home(call, moved.path, moved.path == from);
  if (S_ISREG(moved.mode)) call.self.note(Looked{moved.path, Looked::How::removed});
  co_await locate(call, to, target);
  if (target.path.empty()) co_return;
  co_await locate(call, from, source);
  const bool is_new = !older.path.empty() && older.mode == 0;
  const bool replaces = flags == 0 || (flags == RENAME_NOREPLACE && is_to_overwrite(call, target.path));
  note_made(call, {.thing = file_at(std::move(target.path)),
                   .use = is_new || flags == RENAME_NOREPLACE ? Use::made : Use::touched,
                   .whole = true,
                   .truncates = replaces,
                   .is_folder = S_ISDIR(target.mode),
                   .renamed_from = source.path.empty() ? from : source.path});
  if (source.mode != 0)
    note_made(call, {file_at(std::move(source.path)), Use::touched, true});  // An exchange.
}

// A folder that only its owner may enter is taken to be for the maker alone, as those of mkdtemp are. One
// that was there already is no less needed than if it had been made.
Task make_folder(Syscall& call, std::string path, int mode_index) {
  std::optional<FileAtHome> model;
  co_await keep_private(call, path, mode_index, S_IFDIR, model);
  co_await call.run();
  if (call.result() != 0 && call.result() != -EEXIST) co_return;
  LocalName name;
  co_await locate(call, std::move(path), name);
  if (name.path.empty()) co_return;
  const bool is_new = call.result() == 0;
  if (is_new && model) give_folder_rights_of(*model, name.path, maker_of(call));
  note_made(call, {.thing = {Kind::file, std::move(name.path)},
                   .use = is_new ? Use::made : Use::touched,
                   .whole = is_new && (call.arg(mode_index) & 077) == 0,
                   .is_folder = true});
}

Task make_node(Syscall& call, std::string path, int mode) {
  if (!S_ISFIFO(mode)) co_return co_await make_name(call, std::move(path));
  if (places_of(call).is_untied(ties::normal_path(path))) co_return;
  co_await call.run();
  if (call.result() != 0) co_return;
  LocalName name;
  co_await locate(call, path, name);
  const Sought sought{Sought::Aim::listen,
                      {Kind::fifo, name.path.empty() ? ties::normal_path(path) : name.path}};
  note_made(call, {sought.thing});
  co_await seek(call, sought);
}

// A FIFO that has no reader here may have one on its maker's machine. Supervisors take their orders so.
Task seek_reader(Syscall& call, const std::string& path) {
  const Sought sought{Sought::Aim::connect, {Kind::fifo, path}};
  co_await seek(call, sought);
}

// Lets the kernel make an open. One that waits for a FIFO's other end may have to be made on another machine,
// and a move has it made again.
Task run_open(Syscall& call, std::string path) {
  const Timers& timers = call.process.services().timers;
  call.start();
  for (Instant look_at = timers.now() + usual_open; call.is_running();) {
    if (timers.now() >= look_at) {
      const std::string wait = procfs::read(call.tracee.tid(), "wchan");
      const bool is_at_fifo = wait == "wait_for_partner" || wait == "fifo_open";
      if (is_at_fifo && !places_of(call).is_local(path)) call.self.note(OpeningFifo{path});
      look_at = is_at_fifo ? Instant::max() : timers.now() + 10 * usual_open;
    }
    if (look_at != Instant::max()) call.process.wake_within(look_at - timers.now());
    co_await call.changed();
  }
}

Task open_plainly(Syscall& call, int path_index, bool must_see_result) {
  if (!must_see_result) co_return;
  co_await call.run();
  co_await undo_open_of_far_file(call, path_index);
}

void set_seeking_argument(const Syscall& call, bool seeks) {
  if (std::exchange(call.process.seeks_its_argument, seeks) != seeks)
    call.self.note(surroundings_of(call.process, places_of(call)));
}

bool unlinks(const Syscall& call) {
  return call.number() == SYS_unlink || (call.number() == SYS_unlinkat && call.int_arg(2) == 0);
}

bool uses_name(const Syscall& call) {
  if (call.number() == SYS_utimensat) return call.arg(1) != 0;
  return std::ranges::count(altering_calls, call.number()) != 0 ||
         std::ranges::count(consulting_calls, call.number()) != 0;
}

bool reads_link(const Syscall& call) {
  return call.number() == SYS_readlink || call.number() == SYS_readlinkat;
}

// Whether the call needs no more than stat gives.
bool only_tests(const Syscall& call) {
  return !uses_name(call) ? is_look(call) : reads_link(call) || call.number() == SYS_chdir;
}

timespec time_of(const FileAtHome& file) {
  constexpr std::int64_t billion = 1'000'000'000;
  return {file.modified_ns / billion, file.modified_ns % billion};
}

// Answers a call that only tests a regular file as home would.
void answer_as_home(Syscall& call, const FileAtHome& file) {
  constexpr int block = 512;
  const long number = call.number();
  const timespec time = time_of(file);
  if (uses_name(call)) return call.fail(reads_link(call) ? EINVAL : ENOTDIR);
  if (number == SYS_statx) {
    struct statx status {};
    status.stx_mask = STATX_BASIC_STATS;
    status.stx_blksize = page_size;
    status.stx_nlink = 1;
    status.stx_uid = geteuid();
    status.stx_gid = file.gid;
    status.stx_mode = static_cast<std::uint16_t>(file.mode);
    status.stx_ino = file.inode;
    status.stx_size = file.size;
    status.stx_blocks = (file.size + block - 1) / block;
    status.stx_mtime.tv_sec = time.tv_sec;
    status.stx_mtime.tv_nsec = static_cast<std::uint32_t>(time.tv_nsec);
    status.stx_atime = status.stx_ctime = status.stx_mtime;
    return call.answer_with(call.arg(4), status);
  }
  if (std::ranges::count(status_calls, number) != 0) {
    struct stat status {};
    status.st_blksize = page_size;
    status.st_nlink = 1;
    status.st_uid = geteuid();
    status.st_gid = file.gid;
    status.st_mode = file.mode;
    status.st_ino = file.inode;
    status.st_size = static_cast<off_t>(file.size);
    status.st_blocks = (status.st_size + block - 1) / block;
    status.st_atim = status.st_ctim = status.st_mtim = time;
    return call.answer_with(call.arg(number == SYS_newfstatat ? 2 : 1), status);
  }
  const std::uint32_t roots = R_OK | W_OK | ((file.mode & 0111) != 0 ? X_OK : 0);
  const std::uint32_t allowed = geteuid() == 0 ? roots : file.mode >> 6;
  call.answer((call.int_arg(number == SYS_access ? 1 : 2) & S_IRWXO & ~allowed) == 0 ? 0 : -EACCES);
}

// Makes an empty folder in place of home's, and those above it, so that what the program writes there can be
// brought home. Has the call made again if it succeeds.
Task stand_in(Syscall& call, std::string path, FileAtHome real) {
  const std::string above(ties::folder_of(path));
  LocalName folder;
  co_await locate(call, above, folder);
  if (!folder.path.empty() && folder.mode == 0) {
    std::optional<FileAtHome> found;
    const Sought sought{Sought::Aim::describe, {Kind::file, above}};
    co_await seek(call, sought, &found);
    if (found && S_ISDIR(found->mode)) co_await stand_in(call, above, *found);
    co_return;
  }
  const auto make = [path, real] {
    if (mkdir(path.c_str(), S_IRWXU) != 0) return false;
    const std::array times{mark_of_stand_in, time_of(real)};
    utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW);
    give_folder_rights_of(real, path, std::nullopt);
    return true;
  };
  bool is_new = false;
  co_await off_thread(call, above, make, is_new);
  LocalName made;
  co_await locate(call, path, made);
  if (is_new) note_made(call, {.thing = {Kind::file, path}, .is_folder = true});
  if (S_ISDIR(made.mode)) call.restart();
}

// For a call that has returned, having shown whether a local name exists. With `is_plain`, the program gave
// just that path.
Task note_look(Syscall& call, std::string path, Looked::How how, bool is_plain = false) {
  const bool has_missed = call.result() == -ENOENT;
  const bool overwrites = has_missed && is_to_overwrite(call, path);
  if (has_missed && !ties::is_systems(path)) {
    using Aim = Sought::Aim;
    Aim aim = how == Looked::How::found && only_tests(call) ? Aim::test : Aim::find;
    if (is_plain && (aim == Aim::test || unlinks(call)) && is_unconfined(call.process))
      aim = aim == Aim::test ? Aim::describe : Aim::unlink;
    if (overwrites) aim = how == Looked::How::removed ? Aim::remove : Aim::overwrite;
    const Sought sought{aim, {Kind::file, path}};
    if (is_missing_argument(call, path)) set_seeking_argument(call, true);
    std::optional<FileAtHome> found;
    co_await seek(call, sought, &found);
    if (is_restart(call.result())) co_return;
    set_seeking_argument(call, false);
    if (found && how == Looked::How::removed) {
      call.answer(0);
    } else if (found && S_ISREG(found->mode)) {
      co_return answer_as_home(call, *found);
    } else if (found) {
      co_await stand_in(call, path, *found);
      if (is_restart(call.result())) co_return;
    }
  }
  if (overwrites && how != Looked::How::removed) co_return;
  if (has_missed && how != Looked::How::removed) how = Looked::How::missed;
  call.self.note(Looked{std::move(path), how});
}

Task note_miss_through_link(Syscall& call, std::string given) {
  const std::string lane(ties::folder_of(given));
  const auto follow = [given] { return files::follow_links(given); };
  std::string path;
  co_await off_thread(call, lane, follow, path);
  if (places_of(call).ties(path)) co_await note_look(call, std::move(path), Looked::How::found);
}

// Whether the kernel will go by the names that the agent makes of that argument. A folder's path can lead
// elsewhere than to the folder.
std::function<bool()> agreement_on(const Syscall& call, int folder_index, int path_index) {
  const pid_t tid = call.tracee.tid();
  const int folder = folder_index == no_folder_argument ? AT_FDCWD : call.int_arg(folder_index);
  const bool is_plain = !call.process.traits.has_changed_user && call.number() != SYS_openat2;
  if (!is_plain || call.tracee.load<char>(call.arg(path_index)) == '/')
    return [is_plain] { return is_plain; };
  const std::string link = folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
  return [held = procfs::path(tid, link), named = procfs::path(tid, "root") + procfs::read_link(tid, link)] {
    std::error_code ignored;
    return std::filesystem::equivalent(held, named, ignored);
  };
}

// Anybody may have put a file here under the name of one that the user has at home. Answers unless the call
// is to be made. A name that is missing is reported as such, since it could be planted before the kernel
// looks. For the same reason, one that is to be made and `is_free` needs O_EXCL.
Task vet(Syscall& call, int folder_index, int path_index, local::Vet what, bool creates, bool* is_free) {
  const ties::Places& places = places_of(call);
  const std::string path = ties::normal_path(what.path);
  if (call.process.is_known_to_be_home) co_return;
  if (!path.starts_with('/') || (!places.is_local(path) && ties::is_installed(path))) co_return;
  const auto look = [what, root = procfs::path(call.tracee.tid(), "root"),
                     agrees = agreement_on(call, folder_index, path_index)] {
    local::Reply reply = files::find_planted(what, root);
    if (!reply.paths.empty() && !agrees()) reply = {.entries = reply.entries};
    return std::optional(reply);
  };
  std::optional<local::Reply> found;
  const std::string lane(ties::folder_of(path));
  co_await off_thread(call, lane, look, found);
  if (!found) co_return call.fail(ENOMEM);
  for (const local::Entry& entry : found->entries) {
    if (!places.is_local(entry.path)) continue;
    const Sought sought{what.runs ? Sought::Aim::run : Sought::Aim::use,
                        {Kind::file, entry.path},
                        entry.uid,
                        call.process.lineage.borrows_memory};
    while (!call.process.can_ask()) co_await call.changed();
    const auto reply = call.process.ask([&] { call.self.seek(sought); });
    while (!*reply) co_await call.changed();
    const std::optional<Error> error = (*reply)->error;
    if (error == Error::interrupted) co_return co_await await_departure(call);
    if (error) co_return call.fail(error == Error::not_permitted ? EACCES : EIO);
  }
  if (is_free != nullptr) *is_free = creates && found->is_free;
  if (creates && found->lacks_only_last) co_return;
  if (!found->paths.empty() && places.is_inside(found->paths.front())) call.fail(ENOENT);
}

// Whether that is an argument, or a word of one. `words` is the whole command line.
bool has_word(std::string_view words, std::string_view name) {
  using namespace std::string_view_literals;
  constexpr std::string_view separators = "\0 \t\n'\"`;:,|&<>()=@"sv;
  if (name.starts_with("./")) name.remove_prefix(2);
  while (name.ends_with('/')) name.remove_suffix(1);
  if (name.empty()) return false;
  for (std::size_t at = words.find(name, words.find('\0')); at != words.npos; at = words.find(name, at + 1)) {
    std::string_view before = words.substr(0, at), after = words.substr(at + name.size());
    if (before.ends_with("./")) before.remove_suffix(2);
    if (after.starts_with('/')) after.remove_prefix(1);
    if (!before.empty() && separators.find(before.back()) != separators.npos &&
        (after.empty() || separators.find(after.front()) != separators.npos))
      return true;
  }
  return false;
}

// For a path that seems shared. If the program was given it, and a link leads it into a local place, home's
// file is meant. Answers only if the call is to be made again there.
Task follow_argument(Syscall& call, int path_index, std::string given, bool follows_last) {
  if (call.process.is_known_to_be_home || places_of(call).is_local(ties::normal_path(given))) co_return;
  const std::string name = string_at(call, call.arg(path_index));
  const std::string words = procfs::read(call.tracee.tid(), "cmdline");
  // A shell makes the operand of `cd` absolute.
  const std::string here = procfs::read_link(call.tracee.tid(), "cwd") + '/';
  if (!has_word(words, name) && !(name.starts_with(here) && has_word(words, name.substr(here.size()))))
    co_return;
  const std::string lane(ties::folder_of(given));
  const auto follow = [given, lane, follows_last] {
    return follows_last ? files::follow_links(given)
                        : ties::normal_path(files::follow_links(lane) + given.substr(lane.size()));
  };
  std::string path;
  co_await off_thread(call, lane, follow, path);
  // A file that is yet to be made needs its folder.
  const std::array wanted{path, std::string(ties::folder_of(path))};
  for (const std::string& each : wanted) {
    if (!places_of(call).is_inside(each) || places_of(call).is_untied(each) || ties::is_systems(each))
      co_return;
    const Sought sought{.aim = Sought::Aim::follow,
                        .thing = {Kind::file, each},
                        .cannot_move = call.process.lineage.borrows_memory};
    while (!call.process.can_ask()) co_await call.changed();
    const auto reply = call.process.ask([&] { call.self.seek(sought); });
    while (!*reply) co_await call.changed();
    if ((*reply)->error == Error::interrupted) co_return co_await await_departure(call);
  }
}

Duration time_for_files() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

// The name is read back from the descriptor, so that a link into a local place is seen through. Looks through
// such a link are not seen, so what is written through one replaces nothing.
void note_written(const Syscall& call, const std::string& given, int flags, Duration began) {
  const std::string link = fmt::format("fd/{}", call.result());
  std::string path = procfs::read_link(call.tracee.tid(), link);
  struct statx file {};
  if (!places_of(call).ties(path) || ((flags & O_CREAT) == 0 && ties::is_systems(path)) ||
      statx(AT_FDCWD, procfs::path(call.tracee.tid(), link).c_str(), AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_SIZE | STATX_BTIME, &file) != 0 ||
      !S_ISREG(file.stx_mode)) {
    return;
  }
  const Duration birth = file.stx_btime.tv_sec * 1s + file.stx_btime.tv_nsec * 1ns;
  const bool is_new =
      (flags & O_CREAT) != 0 &&
      ((flags & O_EXCL) != 0 || (file.stx_size == 0 && (file.stx_mask & STATX_BTIME) != 0 && birth >= began));
  const bool only_reads = (flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY;
  const bool truncates =
      path == given && ((flags & O_EXCL) != 0 ? is_to_overwrite(call, path) : (flags & O_TRUNC) != 0);
  note_made(call, {.thing = file_at(std::move(path)),
                   .use = is_new       ? Use::made
                          : only_reads ? Use::open
                                       : Use::touched,
                   .truncates = truncates});
}

// Whoever has a folder open can list it.
void note_if_stand_in(const Syscall& call) {
  const std::string link = fmt::format("fd/{}", call.result());
  const std::string path = procfs::read_link(call.tracee.tid(), link);
  struct statx file {};
  if (places_of(call).ties(path) &&
      statx(AT_FDCWD, procfs::path(call.tracee.tid(), link).c_str(), AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_ATIME, &file) == 0 &&
      S_ISDIR(file.stx_mode) && file.stx_atime.tv_sec == mark_of_stand_in.tv_sec)
    call.self.note(Looked{path, Looked::How::stood_in, "*"});
}

Task warn_watcher(Syscall& call, std::string path) {
  const auto look = [path] {
    constexpr std::array<std::uint32_t, 5> servers{NFS_SUPER_MAGIC, FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                                   SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC};
    struct statfs mount {};
    return statfs(path.c_str(), &mount) == 0 &&
           std::ranges::count(servers, static_cast<std::uint32_t>(mount.f_type)) != 0;
  };
  bool is_on_server = false;
  co_await off_thread(call, path, look, is_on_server);
  if (is_on_server)
    call.process.complain(
        "is told only of changes made on its own machine; `vp run --place here` keeps a job on one");
}

// Only a miss counts as a look, since programs do this to the files that they have just written.
Task use_name(Syscall& call) {
  const long number = call.number();
  const std::string given =
      takes_folder(number) ? path_argument(call, 0, 1)
                           : path_argument(call, no_folder_argument, number == SYS_inotify_add_watch ? 1 : 0);
  if (number == SYS_inotify_add_watch) co_await warn_watcher(call, given);
  if (!may_lead_to_local_place(call, given)) co_return;
  if (number == SYS_chdir) co_await follow_argument(call, 0, given);
  if (call.is_answered()) co_return;
  LocalName before;
  if (std::ranges::count(altering_calls, number) != 0) co_await locate(call, given + "/.", before);
  co_await call.run();
  note_change(call, before);
  // The program now relies on the mode that it has chosen.
  const bool changes_mode = number == SYS_chmod || number == SYS_fchmodat;
  if (changes_mode && call.result() == 0 && local::is_kept_closed(before.mode)) {
    const auto unmark = [path = before.path, mode = call.int_arg(number == SYS_chmod ? 1 : 2)] {
      const RealFd folder = RealFd::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
      return fchmod(folder.get(), mode & ~local::mark_of_kept_closed) == 0;
    };
    bool is_unmarked = false;
    co_await off_thread(call, before.path, unmark, is_unmarked);
  }
  if (call.result() != -ENOENT) co_return;
  const std::string path = ties::normal_path(given);
  if (!places_of(call).is_local(path)) co_return co_await note_miss_through_link(call, given);
  if (places_of(call).ties(path)) co_await note_look(call, path, Looked::How::found, path == given);
}

Task make_numbered(Syscall& call, Kind kind) {
  co_await call.run();
  if (call.result() >= 0) call.self.note(Made{{kind, std::to_string(call.result())}});
}

Task make_queue(Syscall& call) {
  std::string name = "/" + string_at(call, call.arg(0));
  co_await call.run();
  if (call.result() >= 0) call.self.note(Made{{Kind::queue, std::move(name)}});
}

union SocketAddress {
  sockaddr_storage any;
  sockaddr_un local;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

std::optional<SocketAddress> address_argument(const Syscall& call) {
  SocketAddress address{};
  const auto size = static_cast<socklen_t>(call.arg(2));
  if (size >= sizeof address || !call.tracee.read(call.arg(1), {reinterpret_cast<char*>(&address), size}))
    return std::nullopt;
  return address;
}

// Empty unless the address is a UNIX socket's name.
std::optional<Thing> socket_named_by(const Syscall& call) {
  const auto address = address_argument(call);
  const std::ptrdiff_t size = call.int_arg(2) - static_cast<int>(offsetof(sockaddr_un, sun_path));
  if (!address || address->any.ss_family != AF_UNIX || size <= 0) return std::nullopt;
  std::string name(address->local.sun_path, std::min<std::size_t>(size, sizeof address->local.sun_path));
  if (name.starts_with('\0')) {
    std::ranges::replace(name, '\0', '@');  // As /proc/net/unix shows it.
  } else {
    name = ties::normal_path(absolute(call, AT_FDCWD, name.substr(0, name.find('\0'))));
  }
  // The C library tries its name cache at every look-up of a user or host.
  if (places_of(call).is_untied(name) || name.ends_with("/run/nscd/socket")) return std::nullopt;
  return Thing{Kind::socket, std::move(name)};
}

Thing port_of(const SocketAddress& address) {
  return {Kind::port, std::to_string(ntohs(address.v4.sin_port))};
}

bool is_loopback(const SocketAddress& address) {
  if (address.any.ss_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&address.v6.sin6_addr);
  return address.any.ss_family == AF_INET && ntohl(address.v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

Task bind(Syscall& call) {
  const std::optional<Thing> socket = socket_named_by(call);
  if (!socket) co_return;
  co_await call.run();
  const Sought sought{Sought::Aim::listen, *socket};
  if (call.result() == 0) co_await seek(call, sought);
}

Task listen(Syscall& call) {
  co_await call.run();
  SocketAddress address{};
  socklen_t size = sizeof address;
  const int fd = call.int_arg(0);
  if (call.result() != 0 ||
      getsockname(RealFd::borrow(call.process.real_pid(), fd).get(), reinterpret_cast<sockaddr*>(&address),
                  &size) != 0 ||
      (address.any.ss_family != AF_INET && address.any.ss_family != AF_INET6)) {
    co_return;
  }
  const Sought sought{Sought::Aim::listen, port_of(address)};
  co_await seek(call, sought);
}

// On loopback the refusal has come by the time that even a non-blocking call returns.
bool was_refused(const Syscall& call) {
  if (call.result() != -EINPROGRESS) return call.result() == -ECONNREFUSED;
  const RealFd socket = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0;
}

Task connect(Syscall& call) {
  std::optional<Thing> wanted = socket_named_by(call);
  if (const auto address = address_argument(call); address && is_loopback(*address))
    wanted = port_of(*address);
  if (!wanted) co_return;
  call.process.connecting_socket.reset();
  co_await call.run();
  if (call.result() != -ENOENT && !was_refused(call)) co_return;
  if (wanted->kind == Kind::socket) call.process.connecting_socket = call.int_arg(0);
  const Sought sought{Sought::Aim::connect, *wanted};
  co_await seek(call, sought);
  if (!is_restart(call.result())) call.process.connecting_socket.reset();
}

}  // namespace

std::optional<Maker> maker_of(const Syscall& call) {
  if (!call.process.traits.has_changed_user || geteuid() != 0) return std::nullopt;
  const std::string status = procfs::read(call.tracee.tid(), "status");
  const auto for_files = [&](std::string_view key) {
    const std::size_t end = status.find('\n', status.find(key));
    const std::size_t last = end != std::string::npos ? status.rfind('\t', end) : std::string::npos;
    return last != std::string::npos ? static_cast<std::uint32_t>(std::strtoul(&status[last], nullptr, 10))
                                     : ~0U;
  };
  const Maker maker{for_files("Uid:"), for_files("Gid:")};
  const bool has_our_capabilities = procfs::field(status, "CapEff:", 16) ==
                                    procfs::field(procfs::read(procfs::self, "status"), "CapEff:", 16);
  return maker.uid == 0 && has_our_capabilities ? std::nullopt : std::optional(maker);
}

// In pieces, since the page after the string may be unmapped.
std::string string_at(const Syscall& call, Address at) {
  constexpr std::size_t piece_size = 256;
  std::string text;
  while (text.size() < PATH_MAX) {
    std::string piece(piece_size - (at + text.size()) % piece_size, '\0');
    if (!call.tracee.read(at + text.size(), piece)) return {};
    text += piece;
    if (const std::size_t end = text.find('\0'); end != std::string::npos) return text.substr(0, end);
  }
  return {};
}

bool may_lead_through_link(const Syscall& call, int folder_index, int path_index) {
  const std::string path = path_argument(call, folder_index, path_index);
  return !path.empty() && !surely_has_no_link(path);
}

Task create(Syscall& call, int folder_index, int path_index, int flags) {
  bool is_far_file = false;
  co_await open_far_file(call, path_index, flags, is_far_file);
  if (call.is_answered()) co_return;
  const bool must_see_result =
      !is_far_file && (flags & (O_NOFOLLOW | O_DIRECTORY)) == 0 && may_meet_far_file(call);
  if (!call.process.services().places) co_return co_await open_plainly(call, path_index, must_see_result);
  const std::string given = path_argument(call, folder_index, path_index), path = ties::normal_path(given);
  const bool is_local = places_of(call).ties(path);
  const bool writes = (flags & (O_CREAT | O_TRUNC)) != 0 || (flags & O_ACCMODE) == O_WRONLY;
  const bool may_wait = (flags & (O_NONBLOCK | O_DIRECTORY | O_PATH)) == 0 && !ties::is_installed(path);
  const local::Vet opened{.path = given, .follows_last = (flags & O_NOFOLLOW) == 0};
  const bool creates = (flags & O_CREAT) != 0;
  const bool may_be_local = may_lead_to_local_place(call, given);
  bool is_free = false;
  if (may_be_local) co_await follow_argument(call, path_index, given);
  if (may_be_local && !call.is_answered())
    co_await vet(call, folder_index, path_index, opened, creates, &is_free);
  const bool is_plain = !may_be_local && !writes && !may_wait && (flags & O_APPEND) == 0;
  if (call.is_answered() && call.result() != -ENOENT) co_return;
  if (!call.is_answered() && is_plain) co_return co_await open_plainly(call, path_index, must_see_result);
  std::optional<FileAtHome> model;
  if (!call.is_answered() && (flags & (O_CREAT | O_EXCL)) == O_CREAT)
    co_await keep_private(call, given, path_index + (call.number() == SYS_creat ? 1 : 2), S_IFREG, model);
  const Duration began = time_for_files();
  if (call.is_answered() && !is_local && !creates) co_return co_await note_miss_through_link(call, given);
  const bool insists = is_free && is_local && (flags & O_EXCL) == 0 && call.number() != SYS_openat2;
  if (insists && call.number() == SYS_creat) {
    call.rewritten.set_call(SYS_open);
    call.rewritten.set_arg(2, call.rewritten.arg(1));
  }
  if (insists) call.rewritten.set_arg(path_index + 1, flags | O_EXCL);
  if (!call.is_answered()) co_await run_open(call, path);
  if (insists && call.result() == -EEXIST) co_return call.restart();
  if (must_see_result) co_await undo_open_of_far_file(call, path_index);
  if (call.result() >= 0 && model)
    give_rights_of(*model, RealFd::borrow(call.process.real_pid(), static_cast<int>(call.result())),
                   maker_of(call));
  if (may_be_local && call.result() >= 0 && (flags & O_PATH) == 0 && !writes) note_if_stand_in(call);
  if (call.result() >= 0) co_await gather_log(call, static_cast<int>(call.result()), flags);
  if (call.result() == -ENXIO && (flags & O_NONBLOCK) != 0) co_return co_await seek_reader(call, path);
  if (call.result() == -ENOENT && (flags & O_CREAT) != 0) {
    LocalName name;
    co_await locate(call, given, name);
    const Sought sought{Sought::Aim::create, {Kind::file, name.path}};
    if (!name.path.empty()) co_await seek(call, sought);
  } else if (writes && call.result() >= 0) {
    note_written(call, path, flags, began);
  } else if (is_local && !is_restart(call.result())) {
    const bool lists = (flags & (O_DIRECTORY | O_PATH | O_ACCMODE)) == O_DIRECTORY;
    co_await note_look(call, path, lists ? Looked::How::listed : Looked::How::found);
  }
}

Task seek_program(Syscall& call) {
  const bool has_folder = call.number() == SYS_execveat;
  const int folder_index = has_folder ? 0 : no_folder_argument, path_index = has_folder ? 1 : 0;
  const local::Vet program{.path = path_argument(call, folder_index, path_index),
                           .runs = true,
                           .follows_last = !has_folder || (call.int_arg(4) & AT_SYMLINK_NOFOLLOW) == 0};
  co_await vet(call, folder_index, path_index, program, /*creates=*/false);
  const std::string path = ties::normal_path(program.path);
  if (call.result() != -ENOENT || !places_of(call).ties(path) || ties::is_systems(path)) co_return;
  const Sought sought{.aim = Sought::Aim::find,
                      .thing = {Kind::file, path},
                      .cannot_move = call.process.lineage.borrows_memory};
  co_await seek(call, sought);
}

bool is_look(const Syscall& call) {
  if (uses_name(call)) return true;
  if (call.number() == SYS_newfstatat) return (call.int_arg(3) & AT_EMPTY_PATH) == 0;
  if (call.number() == SYS_statx) return (call.int_arg(2) & AT_EMPTY_PATH) == 0;
  return std::ranges::count(looking_calls, call.number()) != 0;
}

Task look(Syscall& call) {
  if (!call.process.services().places) co_return;
  if (uses_name(call)) co_return co_await use_name(call);
  const long number = call.number();
  const bool removes = number == SYS_unlink || number == SYS_unlinkat || number == SYS_rmdir;
  const bool has_folder = number != SYS_stat && number != SYS_lstat && number != SYS_access &&
                          number != SYS_unlink && number != SYS_rmdir;
  const std::string given =
      has_folder ? path_argument(call, 0, 1) : path_argument(call, no_folder_argument, 0);
  std::string path = ties::normal_path(given);
  LocalName before;
  if (!places_of(call).is_local(path) && may_lead_to_local_place(call, given)) {
    const int flags = number == SYS_statx ? call.int_arg(2) : number == SYS_newfstatat ? call.int_arg(3) : 0;
    const bool follows_last = !removes && number != SYS_lstat && (flags & AT_SYMLINK_NOFOLLOW) == 0;
    co_await follow_argument(call, has_folder ? 1 : 0, given, follows_last);
    if (call.is_answered()) co_return;
  }
  const bool removes_folder = removes && !unlinks(call);
  if (removes_folder && may_lead_to_local_place(call, given)) co_await locate(call, given, before);
  if (before.is_stand_in) {
    co_await call.run();
    note_change(call, before);
    co_return;
  }
  if (!removes && !places_of(call).is_local(path) && may_lead_to_local_place(call, given)) {
    co_await call.run();
    if (call.result() == -ENOENT) co_await note_miss_through_link(call, given);
    co_return;
  }
  if (!places_of(call).is_inside(path) || places_of(call).is_untied(path)) co_return;
  co_await call.run();
  const bool is_plain = path == given;
  if (unlinks(call) && call.result() == 0) co_await clear_at_home(call, path, is_plain);
  co_await note_look(call, std::move(path), removes ? Looked::How::removed : Looked::How::found, is_plain);
}

Task make(Syscall& call) {
  constexpr int none = no_folder_argument;
  switch (call.number()) {
    case SYS_creat: return create(call, none, 0, O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_openat2: return create(call, 0, 1, call.tracee.load<int>(call.arg(2)).value_or(0));
    case SYS_mkdir: return make_folder(call, path_argument(call, none, 0), 1);
    case SYS_mkdirat: return make_folder(call, path_argument(call, 0, 1), 2);
    case SYS_mknod: return make_node(call, path_argument(call, none, 0), call.int_arg(1));
    case SYS_mknodat: return make_node(call, path_argument(call, 0, 1), call.int_arg(2));
    case SYS_link: return make_name(call, path_argument(call, none, 1), path_argument(call, none, 0));
    case SYS_symlink: return make_name(call, path_argument(call, none, 1));
    case SYS_symlinkat: return make_name(call, path_argument(call, 1, 2));
    case SYS_linkat: return make_name(call, path_argument(call, 2, 3), path_argument(call, 0, 1));
    case SYS_rename: return rename(call, path_argument(call, none, 0), path_argument(call, none, 1), 0);
    case SYS_renameat: return rename(call, path_argument(call, 0, 1), path_argument(call, 2, 3), 0);
    case SYS_renameat2:
      return rename(call, path_argument(call, 0, 1), path_argument(call, 2, 3), call.int_arg(4));
    case SYS_shmget: return make_numbered(call, Kind::sysv_memory);
    case SYS_semget: return make_numbered(call, Kind::sysv_semaphores);
    case SYS_msgget: return make_numbered(call, Kind::sysv_queue);
    case SYS_mq_open: return make_queue(call);
    case SYS_bind: return bind(call);
    case SYS_listen: return listen(call);
    default: return connect(call);
  }
}

}  // namespace vproc::native::calls
