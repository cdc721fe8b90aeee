#include "files/marking.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <climits>

#include "files/digests.h"
#include "files/links.h"
#include "files/own_mounts.h"
#include "files/sight.h"
#include "os/fd.h"
#include "ties/places.h"

namespace vproc::files {
namespace {

using likeness::Facet;
using likeness::Item;
using likeness::Line;
using likeness::Mark;
using likeness::no_mark;

constexpr std::size_t most_names = 8192;
constexpr std::uint64_t largest_neighbour = 64 << 10;  // That is read though nobody has asked for it.

struct Place {
  int folder = AT_FDCWD;
  const char* name = nullptr;
};

Mark mark_from(std::initializer_list<std::uint64_t> facts) {
  return XXH3_64bits(facts.begin(), facts.size() * sizeof(std::uint64_t));
}
std::uint64_t digest_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }
std::int64_t nanoseconds(const statx_timestamp& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

OrErrno<struct statx> status_at(Place place) {
  struct statx found {};
  if (statx(place.folder, place.name, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
            STATX_BASIC_STATS, &found) != 0)
    return tl::unexpected(errno);
  return found;
}

// Gives `visit` each name and its type. False if there are more than `most`, or empty if they cannot be read.
template <class Visit>
std::optional<bool> list(Place place, std::size_t most, Visit visit) {
  const os::Fd folder(openat(place.folder, place.name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  alignas(dirent64) std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = getdents64(folder.get(), buffer.data(), buffer.size())) != 0;) {
    if (size < 0) return std::nullopt;
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[at]);
      at += entry->d_reclen;
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      if (most-- == 0) return false;
      visit(name, entry->d_type);
    }
  }
  return true;
}

Mark mark_of_folder(Place place, Facet facet) {
  if (facet != Facet::filled && facet != Facet::names && facet != Facet::disk) return mark_from({S_IFDIR});
  std::uint64_t names = 0;
  bool may_have_link = false;
  const auto is_whole =
      list(place, facet == Facet::filled ? 0 : most_names, [&](std::string_view name, int type) {
        names += digest_of(name);
        may_have_link |= type == DT_LNK || type == DT_UNKNOWN;
      });
  if (!is_whole) return no_mark;
  if (facet == Facet::filled) return mark_from({S_IFDIR, *is_whole ? 0U : 1U});
  return *is_whole && !(facet == Facet::disk && may_have_link) ? mark_from({S_IFDIR, names}) : no_mark;
}

Mark digest_of_listing(const Item& item, Place place) {
  std::uint64_t names = 0;
  const auto add = [&](std::string_view name, int) {
    if (!likeness::may_be_lacking(item.path + '/' + std::string(name))) names += digest_of(name);
  };
  return list(place, most_names, add) == true ? names : no_mark;
}

Mark mark_of_thing(const Item& item, Place place, const struct statx& thing) {
  const std::uint64_t type = thing.stx_mode & S_IFMT;
  if (item.facet == Facet::bytes) {
    if (type != S_IFREG) return no_mark;
    if (const std::uint64_t known = known_digest(thing); known != 0) return known;
    return thing.stx_size > likeness::largest_digested ? no_mark
                                                       : digest_of_file(item.path).value_or(no_mark);
  }
  if (item.facet == Facet::listing) return digest_of_listing(item, place);
  if (type == S_IFDIR) return mark_of_folder(place, item.facet);
  if (type == S_IFLNK) {
    std::array<char, PATH_MAX> text;
    const ssize_t size =
        item.facet == Facet::status ? readlinkat(place.folder, place.name, text.data(), text.size()) : -1;
    return size < 0 ? no_mark : mark_from({type, digest_of({text.data(), static_cast<std::size_t>(size)})});
  }
  if (type != S_IFREG) return mark_from({type});
  const std::uint64_t time = item.facet == Facet::time ? nanoseconds(thing.stx_mtime) : 0;
  return mark_from(
      {type, thing.stx_size, time, (thing.stx_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0 ? 1U : 0U});
}

Mark mark_of_error(int error) { return error == ENOENT ? likeness::mark_of_nothing : no_mark; }

class Stocktaker {
 public:
  explicit Stocktaker(const os::Mounts& all) {
    for (const mounts::Mount& mount : all) {
      if (!mounts::is_kernels(mount.path) && (mount.is_served() || mount.type == "autofs"))
        servers_.push_back(mount.path);
    }
  }

  void renew(Line& line, std::uint64_t largest = UINT64_MAX) {
    const OrErrno<Place> place = place_of(line.item);
    const OrErrno<struct statx> thing = place.and_then(status_at);
    const std::uint64_t before = std::exchange(line.version, thing ? settled_version(*thing) : 0);
    if (!thing) {
      line.mark = mark_of_error(thing.error());
    } else if (line.item.facet == Facet::bytes && thing->stx_size > largest) {
      line.mark = no_mark;
    } else if (before == 0 || before != line.version || line.mark == no_mark) {
      line.mark = mark_of_thing(line.item, *place, *thing);
    }
  }

  void prepare_for_log(Line& line, std::int64_t since_ns) {
    const OrErrno<struct statx> thing = place_of(line.item).and_then(status_at);
    if (thing && may_be_jobs_change(line.item.path, *thing, since_ns)) line.mark = no_mark;
    if (thing && S_ISLNK(thing->stx_mode)) line.link_text = text_of_link(line.item.path);
  }

  std::vector<Line> neighbours_of(const Item& item, std::size_t most) {
    std::vector<Line> lines;
    const OrErrno<Place> place = place_of(item);
    const auto add = [&](std::string_view name, int type) {
      const bool is_about_file = item.facet == Facet::bytes || item.facet == Facet::time;
      if (item.facet == Facet::status || type == (is_about_file ? DT_REG : DT_DIR))
        lines.push_back({{*path_ + '/' + std::string(name), item.facet}});
    };
    if (!place || list({place->folder, "."}, most, add) != true) return {};
    for (Line& line : lines) renew(line, largest_neighbour);
    std::erase_if(lines, [](const Line& line) { return line.mark == no_mark; });
    return lines;
  }

 private:
  OrErrno<Place> place_of(const Item& item) {
    const auto is_in_way = [&](const std::string& server) { return item.depends_on(server); };
    if (!item.path.starts_with('/') || mounts::is_kernels(item.path) ||
        std::ranges::any_of(servers_, is_in_way))
      return tl::unexpected(EXDEV);
    const std::string_view folder = ties::folder_of(item.path);
    if (path_ != folder) {
      path_ = folder;
      const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
      const long opened =
          syscall(SYS_openat2, AT_FDCWD, folder.empty() ? "/" : path_->c_str(), &how, sizeof how);
      error_ = errno;
      folder_ = os::Fd(static_cast<int>(opened));
    }
    if (!folder_) return tl::unexpected(error_);
    return Place{folder_.get(), item.path == "/" ? "." : &item.path[folder.size() + 1]};
  }

  std::vector<std::string> servers_;
  // The last line's folder.
  std::optional<std::string> path_;
  os::Fd folder_;
  int error_ = 0;
};

}  // namespace

Mark mark_of(const Item& item, const Reached& walked) {
  const Place place{.name = item.path.c_str()};
  const OrErrno<struct statx> thing =
      walked.status && item.path == walked.path ? *walked.status : status_at(place);
  return thing ? mark_of_thing(item, place, *thing) : mark_of_error(thing.error());
}

bool has_changed_since(const std::string& path, std::int64_t time_ns) {
  const OrErrno<struct statx> thing = status_at({.name = path.c_str()});
  return thing && may_be_jobs_change(path, *thing, time_ns);
}

OrErrno<std::vector<Line>> TakeStock::perform() const {
  return own_mounts().map([this](const std::shared_ptr<const os::Mounts>& all) {
    Stocktaker taker(*all);
    std::vector<Line> lines = order.lines;
    for (Line& line : lines) {
      taker.renew(line);
      if (order.log_since_ns != 0) taker.prepare_for_log(line, order.log_since_ns);
    }
    if (order.neighbours != 0)
      std::ranges::move(taker.neighbours_of(order.newcomer, order.neighbours), std::back_inserter(lines));
    return lines;
  });
}

}  // namespace vproc::files
