#include "likeness/sighting.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "mounts/mount.h"

namespace vproc::likeness {
namespace {

using Difference = std::optional<std::string>;
using Kind = FileUse::Kind;

std::string other_link(const Sighting& here, const Sighting& model) {
  return fmt::format("has a link to {}, and not to {}", here.last.path, model.last.path);
}

// This machine may be the server itself. A bare mount point may have the top's inode number by chance, so an
// empty folder must also have last changed at the same moment.
Difference difference_from_mount(const FileUse& use, const Sighting& here, const Sighting& model) {
  const std::size_t top = model.inodes.size() - 1;
  const bool has_top = top < here.inodes.size();
  const bool is_other_folder =
      here.is_bare && top + 1 == here.inodes.size() && here.last.modified_ns != model.last.modified_ns;
  if (has_top && here.inodes[top] == model.inodes[top] && !is_other_folder) return std::nullopt;
  if (here.last.is_served) {
    const bool leads_elsewhere = top + 1 == here.inodes.size() && here.last.path != model.last.path;
    return leads_elsewhere ? Difference(other_link(here, model)) : std::nullopt;
  }
  const bool only_sees_top = use.kind == Kind::read && model.names_left == 0 && here.type == S_IFDIR;
  if (has_top && only_sees_top) return std::nullopt;
  return fmt::format("lacks the mount {}", use.path.substr(0, model.length));
}

// What has appeared on a machine since the job began is a cache's entry, since results go to shared paths or
// local places.
bool has_more(const FileUse& use, const Sighting& one, const Sighting& other) {
  if (one.inodes.size() <= other.inodes.size() || one.last.is_recent) return false;
  const bool decides_call = use.kind == Kind::change ? one.type == S_IFDIR : one.names_left == 0;
  return decides_call && !may_be_lacking(ties::normal_path(use.path)) && !may_be_lacking(one.last.path);
}

Difference difference_in_thing(const FileUse& use, const Sighting& here, const Sighting& model) {
  if (here.last.path != model.last.path) return other_link(here, model);
  const bool has_bytes = here.type == S_IFREG || here.type == S_IFLNK;
  if (here.type != model.type || here.is_runnable != model.is_runnable ||
      (has_bytes && !has_same_bytes(here.last, model.last)))
    return fmt::format("has another {}", here.last.path);
  if (here.type == S_IFDIR && use.kind == Kind::list && !model.last.is_recent &&
      is_listing_compared(here.last.path) && here.last.digest != model.last.digest)
    return fmt::format("has other names in {}", here.last.path);
  return std::nullopt;
}

}  // namespace

std::string path_without_links(const FileUse& use, const Sighting& seen) {
  return ties::normal_path(seen.last.path + '/' +
                           use.path.substr(std::min<std::size_t>(seen.length, use.path.size())));
}

bool has_same_bytes(const Stamp& here, const Stamp& model) {
  if (here.digest != 0 && model.digest != 0) return here.digest == model.digest;
  return here.size == model.size && here.modified_ns == model.modified_ns;
}

bool is_compared(std::string_view path, const ties::Places& places) {
  return path.starts_with('/') && !mounts::is_kernels(path) && !ties::is_replaced(path) &&
         !places.is_local(path) && !ties::matches_any(path, places.uncompared);
}

bool is_anything_compared(const ties::Places& places) {
  return !places.has_farms_tmp || std::ranges::count(places.uncompared, "/*") == 0;
}

bool is_machines_own(std::string_view path) {
  static const std::vector<std::string> made{"*.cache",
                                             "__pycache__",
                                             "*.pyc",
                                             ".nv",
                                             ".fontconfig",
                                             ".thumbnails",
                                             ".Xauthority",
                                             "/var",
                                             "/usr/lib/locale",
                                             "/usr/share/mime",
                                             "/usr/share/applications",
                                             "/usr/share/glib-2.0"};
  static const std::vector<std::string> identity{
      "/etc/host*", "/etc/machine-*", "/etc/resolv*",   "/etc/nsswitch*", "/etc/passwd",
      "/etc/group", "/etc/*shadow",   "/etc/localtime", "/etc/timezone",  "/etc/adjtime",
      "/etc/fstab", "/etc/mtab",      "/etc/*-release", "/etc/*_version", "/etc/ssh",
      "/etc/ssl",   "/etc/pki",       "/etc/krb5*",     "/etc/vproc",     "/usr/lib/os-release"};
  return ties::matches_any(path, made) || ties::matches_any(path, identity);
}

bool is_kept_by_each_machine(std::string_view path) {
  static const std::vector<std::string> settings{".config", ".local"},
      code{"bin", "*.py", "*.sh", "*.so", "*.so.*"};
  return is_machines_own(path) || (ties::matches_any(path, settings) && !ties::matches_any(path, code));
}

bool may_be_lacking(std::string_view path) {
  static const std::vector<std::string> caches{"*cache*", "*Cache*"};
  return ties::matches_any(path, caches) || is_kept_by_each_machine(path);
}

// The distribution's folders list all its packages, most of which no frame uses.
bool is_listing_compared(std::string_view path) {
  return path != "/" && !may_be_lacking(path) && !mounts::is_at_or_below(path, "/usr") &&
         !mounts::is_at_or_below(path, "/etc");
}

bool is_plainly_served(const FileUse& use, const Sighting& here) {
  return here.last.is_served && here.last.path == ties::normal_path(use.path.substr(0, here.length));
}

bool has_own_copy(const Sighting& model, const Sighting& here) {
  const std::size_t names = here.inodes.size();
  if (!here.last.is_served || model.last.is_served || model.last.is_own || model.inodes.size() < names ||
      names == 0)
    return false;
  return model.inodes[names - 1] != here.inodes.back() && !(model.is_bare && model.inodes.size() == names);
}

// What has changed here since the job began is the job's own doing, which it must go on seeing, or counts as
// a cache. But a file that the model has had all along, and that something else has changed here, is an
// upgrade.
Difference difference(const FileUse& use, const Sighting& here, const Sighting& model) {
  if (here.inodes.empty() || model.inodes.empty() || here.last.is_own || model.last.is_own)
    return std::nullopt;
  if (model.last.is_served) return difference_from_mount(use, here, model);
  const bool is_upgraded =
      here.is_changed_by_other && here.type == S_IFREG && model.type == S_IFREG && !model.last.is_recent;
  if (here.last.is_served || here.place == model.place || (here.last.is_recent && !is_upgraded))
    return std::nullopt;
  const bool enters = here.names_left != 0 || use.kind == Kind::list;
  if (here.is_bare && model.has_filled_folder && enters && is_listing_compared(here.last.path))
    return fmt::format("has nothing in {}", here.last.path);
  if (has_more(use, model, here)) return fmt::format("lacks {}", use.path.substr(0, model.length));
  if (has_more(use, here, model)) return fmt::format("has {}", use.path.substr(0, here.length));
  if (is_kept_by_each_machine(ties::normal_path(use.path)) || is_kept_by_each_machine(here.last.path))
    return std::nullopt;
  if (use.kind == Kind::change || here.names_left != 0 || model.names_left != 0) return std::nullopt;
  return difference_in_thing(use, here, model);
}

}  // namespace vproc::likeness
