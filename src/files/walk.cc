#include "files/walk.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <ranges>
#include <utility>

#include "base/only_at_home.h"
#include "base/refused_mount.h"
#include "files/shared_paths.h"
#include "files/used_mounts.h"
#include "ties/places.h"

namespace vproc::files {
namespace {

using Aim = Route::Aim;
using mounts::Coherence;

constexpr int most_links = 40, most_interpreters = 6;  // As in Linux, with the loader.

OrErrno<std::string> read_link(int folder, const std::string& name) {
  std::array<char, PATH_MAX> text;
  const ssize_t size = readlinkat(folder, name.c_str(), text.data(), text.size());
  if (size < 0) return tl::unexpected(errno);
  return std::string(text.data(), size);
}

void append(std::string& path, std::string_view name) {
  if (name == "..") {
    path.resize(std::min(path.rfind('/'), path.size()));
  } else if (name != ".") {
    path.append("/").append(name);
  }
}

bool is_fault_of_path(int error) {
  return error == ENOENT || error == ENOTDIR || error == EACCES || error == EPERM || error == ELOOP ||
         error == ENAMETOOLONG || error == ESTALE;
}

class Walk {
 public:
  Walk(SharedPaths& shared, const Route& route, bool may_wait)
      : shared_(shared), route_(route), may_wait_(may_wait) {}

  OrErrno<Reached> run() {
    shared_.mounts().forget_if_changed();
    OrErrno<void> progress = route_.path.starts_with('/') ? OrErrno<void>() : jump(route_.link_to_folder());
    if (progress) progress = take_up(route_.path);
    way_ = way_ahead();
    std::optional<SharedPaths::Wait> wait;
    if (may_wait_) wait.emplace(shared_, destination());
    while (progress && !ahead_.empty()) progress = path_ == "/proc" ? leave_proc() : step();
    if (progress && route_.aim != Aim::name) progress = settle();
    if (const auto bare =
            shared_.mounts().verdict_if_bare(destination(), progress && route_.aim == Aim::look)) {
      if (route_.is_own_look) return tl::unexpected(ENOENT);
      if (!may_wait_) return tl::unexpected(EAGAIN);
      shared_.refuse(*bare);
      return tl::unexpected(refused_mount);
    }
    if (progress && (route_.aim == Aim::load || route_.aim == Aim::run)) progress = settle_pages();
    if (!progress && !is_fault_of_path(progress.error())) return tl::unexpected(progress.error());
    Reached reached{.path = destination(),
                    .is_cached = is_cached_,
                    .ends_on_own_disk = is_local_,
                    .is_prompt = is_local_ && is_on_disk_,
                    .has_more_names = ahead_.size() > 1,
                    .has_passed_proc = has_passed_proc_};
    if (!is_local_ && !own_links_.empty()) reached.own_way = own_links_.back();
    if (is_local_) {
      reached.own_way = way_;
      reached.own_steps = std::move(own_links_);
      reached.own_steps.push_back(ahead_.empty() ? reached.path : path_ + '/' + ahead_.back());
    }
    if (!progress) return reached;
    reached.type = thing_.stx_mode & std::uint32_t{S_IFMT};
    reached.device = makedev(thing_.stx_dev_major, thing_.stx_dev_minor);
    reached.inode = thing_.stx_ino;
    reached.size = thing_.stx_size;
    return reached;
  }

  // Of the regular file that was reached. A program that may only be executed keeps it to itself.
  OrErrno<std::string> interpreter() const {
    if (const auto known = is_on_disk_ ? shared_.known_interpreter(place_.get()) : std::nullopt)
      return *known;
    if (!may_wait_) return tl::unexpected(EAGAIN);
    const SharedPaths::Wait wait(shared_, path_);
    return shared_.read_interpreter(place_.get());
  }

 private:
  bool is_nameless() const { return !path_.empty() && !path_.starts_with('/'); }  // As a pipe is.

  // If no more links are on the way.
  std::string destination() const {
    std::string path = path_;
    for (const std::string& name : std::views::reverse(ahead_)) append(path, name);
    return path.empty() ? "/" : path;
  }

  std::string way_ahead() const {
    std::string way = path_;
    for (const std::string& name : std::views::reverse(ahead_)) way.append("/").append(name);
    return way;
  }

  // Puts a path ahead of the names that are left. A final slash makes a link before it be followed.
  OrErrno<void> take_up(const std::string& path) {
    if (path.ends_with('/') && route_.aim != Aim::name) ahead_.emplace_back(".");
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    ahead_.insert(ahead_.end(), names.rbegin(), names.rend());
    may_leap_ = true;
    if (!path.starts_with('/')) return {};
    return jump(route_.is_folder_root ? route_.link_to_folder() : "root");
  }

  // Through one of the thread's links in /proc.
  OrErrno<void> jump(const std::string& name) {
    const std::string link =
        route_.thread == this_process && name == "root" ? "/" : in_proc(route_.thread, name);
    os::Fd found(open(link.c_str(), O_PATH | O_CLOEXEC));
    const auto thing = found ? glance(found.get()) : tl::unexpected(errno);
    if (!thing) return tl::unexpected(thing.error());
    path_ = name == "root" ? "" : read_link(AT_FDCWD, link).value_or("");
    if (path_ == "/") path_.clear();
    place_ = std::move(found);
    thing_ = *thing;
    has_come_by_name_ = false;
    return {};
  }

  // /proc is the job's own, and `self` there would mean us. A process leaves it by its own links.
  OrErrno<void> leave_proc() {
    has_passed_proc_ = true;
    const auto name = [this](std::size_t i) {
      return i < ahead_.size() ? ahead_[ahead_.size() - 1 - i] : "";
    };
    const bool is_descriptor = name(1) == "fd" && !name(2).empty();
    const bool is_own = name(0) == "self" || name(0) == "thread-self";
    if (!is_own || (!is_descriptor && name(1) != "cwd" && name(1) != "root")) return tl::unexpected(ENOENT);
    const std::size_t left = ahead_.size() - (is_descriptor ? 3 : 2);
    if (left == 0 && !route_.follows_last) return tl::unexpected(ENOENT);
    return jump(is_descriptor ? "fd/" + name(2) : name(1)).map([&] { ahead_.resize(left); });
  }

  OrErrno<void> step() {
    if (const auto settled = settle(); !settled) return settled;
    if (needs_no_refresh_ && std::exchange(may_leap_, false)) leap();
    if (!shared_.covered.empty() && ties::is_in_any(path_ + '/' + ahead_.back(), shared_.covered) &&
        !(route_.may_see_cover && ahead_.size() == 1 && !ties::is_in_any(path_, shared_.covered)))
      return tl::unexpected(only_at_home);
    auto next = look_up(ahead_.back());
    if (!next && next.error() == EACCES && route_.maker) {
      const ActingAs caller(route_.maker);
      next = look_up(ahead_.back());
    }
    const auto thing = next.and_then([](const os::Fd& fd) { return glance(fd.get()); });
    if (!thing) return tl::unexpected(thing.error());
    if (S_ISLNK(thing->stx_mode) && (ahead_.size() > 1 || route_.follows_last)) return follow(*next);
    append(path_, ahead_.back());
    ahead_.pop_back();
    place_ = std::move(*next);
    may_leap_ |= thing->stx_mnt_id != thing_.stx_mnt_id;
    thing_ = *thing;
    has_come_by_name_ = true;
    return {};
  }

  // To the last name's folder in one call, if that is on the same mount and no link is on the way.
  void leap() {
    if (ahead_.size() < 3) return;
    std::string folders;
    for (const std::string& name : std::views::reverse(std::views::drop(ahead_, 1)))
      folders.append(name).append("/");
    const open_how how{.flags = O_PATH | O_CLOEXEC,
                       .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV | RESOLVE_CACHED};
    os::Fd found(static_cast<int>(syscall(SYS_openat2, place_.get(), folders.c_str(), &how, sizeof how)));
    const auto thing = found ? glance(found.get()) : tl::unexpected(errno);
    if (!thing) return;
    for (; ahead_.size() > 1; ahead_.pop_back()) append(path_, ahead_.back());
    place_ = std::move(found);
    thing_ = *thing;
  }

  // Only a look for a folder makes an automounter mount it.
  OrErrno<os::Fd> look_up(const std::string& name) const {
    open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC, .resolve = may_wait_ ? 0U : RESOLVE_CACHED};
    if (ahead_.size() > 1) how.flags |= O_DIRECTORY;
    for (;;) {
      const long fd = syscall(SYS_openat2, place_.get(), name.c_str(), &how, sizeof how);
      if (fd >= 0) return os::Fd(static_cast<int>(fd));
      if (errno == EINTR) continue;
      // The machine's own disk is worth waiting for, and some file systems never cache a missing name.
      if (errno == EAGAIN && is_on_disk_ && how.resolve == RESOLVE_CACHED) {
        how.resolve = RESOLVE_NO_XDEV;
        how.flags &= ~std::uint64_t{O_DIRECTORY};
        continue;
      }
      if (errno == EXDEV) return tl::unexpected(EAGAIN);
      if (errno != ENOTDIR || (how.flags & O_DIRECTORY) == 0) return tl::unexpected(errno);
      how.flags &= ~std::uint64_t{O_DIRECTORY};
    }
  }

  OrErrno<void> follow(const os::Fd& link) {
    if (!may_wait_ && !is_local_) return tl::unexpected(EAGAIN);
    if (++links_ > most_links) return tl::unexpected(ELOOP);
    return read_link(link.get(), "").and_then([this](const std::string& target) {
      if (is_local_) own_links_.push_back(path_ + '/' + ahead_.back());
      ahead_.pop_back();
      return take_up(target).map([this] {
        if (!is_local_) way_ = way_ahead();
      });
    });
  }

  // Makes the place that has been reached fit for the call: a folder for its names, and the end for itself.
  OrErrno<void> settle() {
    const auto verdict = shared_.mounts().verdict_on(thing_, route_.thread);
    if (!verdict) return tl::unexpected(verdict.error());
    is_local_ = verdict->coherence == Coherence::local;
    const bool may_change =
        !is_local_ && !is_nameless() && !shared_.mounts().declared().is_unchanging(destination());
    if (may_change && !ahead_.empty() && S_ISDIR(thing_.stx_mode))
      note_use_of_mount(makedev(thing_.stx_dev_major, thing_.stx_dev_minor), path_.empty() ? "/" : path_);
    is_cached_ = may_change && verdict->keeps_pages;
    is_on_disk_ = verdict->is_prompt;
    needs_no_refresh_ = !may_change || verdict->coherence == Coherence::exact;
    if (needs_no_refresh_) return {};
    // A listing of the folder above looks at a mount's top, and uses nothing in it.
    const bool only_sees_top =
        ahead_.empty() && route_.aim == Aim::look && (thing_.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
    const bool is_refused = verdict->coherence == Coherence::refused && !only_sees_top;
    const bool is_opened = route_.aim != Aim::look && S_ISREG(thing_.stx_mode) && has_come_by_name_;
    if (!is_refused && (is_opened || shared_.is_fresh(thing_))) return {};
    if (!may_wait_) return tl::unexpected(EAGAIN);
    if (!is_refused) return shared_.refresh(place_.get(), thing_);
    shared_.refuse(*verdict);
    return tl::unexpected(refused_mount);
  }

  OrErrno<void> settle_pages() {
    if (!is_cached_ || !S_ISREG(thing_.stx_mode)) return {};
    if (!may_wait_) return tl::unexpected(EAGAIN);
    return shared_.refresh(place_.get(), thing_).and_then([this] {
      return shared_.drop_stale_pages(place_.get());
    });
  }

  SharedPaths& shared_;
  const Route& route_;
  const bool may_wait_;
  std::vector<std::string> ahead_;  // The next name is the last.
  int links_ = 0;
  // Where we are.
  os::Fd place_;
  struct statx thing_ {};
  std::string path_;  // Empty for the root.
  std::string way_;   // See Reached::own_way.
  std::vector<std::string> own_links_;
  bool has_come_by_name_ = false, is_local_ = true, is_cached_ = false;
  bool is_on_disk_ = false, needs_no_refresh_ = false, may_leap_ = false, has_passed_proc_ = false;
};

OrErrno<Reached> walk_with_interpreters(SharedPaths& shared, const Route& route, bool may_wait, int depth) {
  Walk one(shared, route, may_wait);
  auto reached = one.run();
  if (reached && shared.tmpdir().is_awaited_by(reached->path)) {
    if (!may_wait) return tl::unexpected(EAGAIN);
    const SharedPaths::Wait wait(shared, reached->path);
    return shared.tmpdir().provide().and_then(
        [&] { return walk_with_interpreters(shared, route, may_wait, depth); });
  }
  if (!reached || route.aim != Aim::run || reached->type != S_IFREG || depth == most_interpreters)
    return reached;
  const OrErrno<std::string> name = one.interpreter();
  if (!name) return tl::unexpected(name.error());
  if (name->empty()) return reached;
  auto next = walk_with_interpreters(shared, {.path = *name, .aim = Aim::run, .thread = route.thread},
                                     may_wait, depth + 1);
  if (!next) return next;
  reached->lacks_interpreter = next->type == 0 || next->lacks_interpreter;
  return reached;
}

}  // namespace

std::string Route::link_to_folder() const {
  return folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
}

OrErrno<Reached> walk(SharedPaths& shared, const Route& route) {
  return walk_with_interpreters(shared, route, /*may_wait=*/true, 0);
}

OrErrno<Reached> walk_at_once(SharedPaths& shared, const Route& route) {
  return walk_with_interpreters(shared, route, /*may_wait=*/false, 0);
}

}  // namespace vproc::files
