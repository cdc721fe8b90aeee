#include "mounts/verdict.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "mounts/nfs.h"

namespace vproc::mounts {
namespace {

using Words = std::initializer_list<std::string_view>;

// Their servers take back what a machine has cached before another machine may change it.
constexpr std::array coherent_types{"ceph", "lustre", "gpfs", "gfs2", "ocfs2"};

bool is_nfs(const Mount& mount) { return mount.type == "nfs" || mount.type == "nfs4"; }
bool is_smb(const Mount& mount) { return mount.type == "cifs" || mount.type == "smb3"; }

bool has_any(const Mount& mount, Words options) {
  return std::ranges::any_of(options, [&](std::string_view option) { return mount.has_option(option); });
}

bool has_all(const Mount& mount, Words options) {
  return std::ranges::all_of(options, [&](std::string_view option) { return mount.has_option(option); });
}

bool is_in_any(std::string_view path, const auto& folders) {
  return std::ranges::any_of(folders, [&](std::string_view folder) { return is_at_or_below(path, folder); });
}

Verdict refuse(const Mount& mount, std::string_view fault, std::string_view remedy) {
  return {Coherence::refused,
          fmt::format("jobs cannot use {} ({}), since {}: {}", mount.path, mount.type, fault, remedy)};
}

bool is_counted(const Mount& mount, const Declarations& declared) {
  return is_listed(mount, declared.counted) ||
         std::ranges::any_of(declared.counted, [&](std::string_view exported) {
           if (exported.ends_with(":/")) exported.remove_suffix(1);
           return is_at_or_below(mount.source, exported);
         });
}

// NFS 3 knows that a folder has changed only by its time, so it misses a second change within one tick of the
// server's clock. NFS 4 has a counter, but a server may fill that with the time, and no client shows which.
Verdict judge_nfs(const Mount& mount, const Declarations& declared) {
  if (mount.has_option("nocto"))
    return refuse(mount, "opening a file there may give old data", "mount it without nocto");
  if (has_any(mount, {"softreval", "softerr"}))
    return refuse(mount, "a slow server would leave it with old files",
                  "mount it with `hard`, and without `softreval`");
  const bool has_counter =
      mount.type.ends_with("nfs4") || has_any(mount, {"vers=4.0", "vers=4.1", "vers=4.2"});
  const bool misses_no_name = is_listed(mount, declared.refreshable) || mount.has_option("lookupcache=none");
  if (!misses_no_name && !has_counter)
    return refuse(mount, "NFS 3 can miss a change to a folder", "mount it with vers=4.2 or lookupcache=none");
  if (!misses_no_name && !is_counted(mount, declared)) {
    return refuse(mount, "nobody has said that its server counts changes",
                  fmt::format("if it does, an operator runs `vp cluster mark --counts-changes {}`, and "
                              "otherwise mounts it with lookupcache=none",
                              mount.path));
  }
  return {.coherence = mount.has_option("noac") ? Coherence::exact : Coherence::refreshable,
          .keeps_pages = true};
}

Verdict judge_smb(const Mount& mount) {
  if (has_all(mount, {"actimeo=0", "nohandlecache"}) && has_any(mount, {"cache=strict", "cache=none"}))
    return {Coherence::exact};
  return refuse(mount, "it may show old files", "mount it with cache=strict,actimeo=0,nohandlecache");
}

Verdict judge_coherence(const Mount& mount, const Declarations& declared) {
  if (!mount.is_served()) return {.is_prompt = mount.type != "autofs" && mount.type != "fuseblk"};
  if (is_smb(mount) && !mount.has_option("serverino"))
    return refuse(mount, "each machine numbers its files itself", "mount it with serverino");
  if (is_listed(mount, declared.exact)) return {Coherence::exact};
  if (is_nfs(mount)) return judge_nfs(mount, declared);
  if (is_kernels(mount.path)) return {Coherence::local};
  if (is_listed(mount, declared.refreshable)) return {Coherence::refreshable};
  if (is_smb(mount)) return judge_smb(mount);
  if (std::ranges::count(coherent_types, mount.type) != 0) return {Coherence::exact};
  if (is_in_any(mount.path, declared.own)) return {Coherence::local};
  if (mount.type == "fuse.nfs4" && nfs_port(mount)) return judge_nfs(mount, declared);
  return refuse(mount,
                "vproc cannot tell what it caches, or whether its inode numbers are the same everywhere",
                "the operator may list it in `exact`, `refreshable`, `unchanging` or `local_places`");
}

}  // namespace

bool is_listed(const Mount& mount, const std::vector<std::string>& entries) {
  return std::ranges::any_of(entries, [&](const std::string& entry) {
    return is_at_or_below(mount.path, entry) || mount.type == entry || mount.type.starts_with(entry + '.');
  });
}

bool Declarations::is_unchanging(std::string_view path) const { return is_in_any(path, unchanging); }

std::vector<std::string> bare_folders(const std::map<std::string, std::string>& shared,
                                      const std::vector<Mount>& all) {
  std::vector<std::string> bare;
  for (const auto& [folder, point] : shared) {
    const auto may_have_it = [&](const Mount& mount) {
      return is_at_or_below(folder, mount.path) &&
             (mount.type == "autofs" || is_at_or_below(mount.path, point));
    };
    if (std::ranges::none_of(all, may_have_it)) bare.push_back(folder);
  }
  return bare;
}

std::optional<std::string> objection_to_declared_mount(std::string_view entry) {
  if (entry.starts_with('/') || (!entry.empty() && entry.find('/') == entry.npos)) return std::nullopt;
  return "must be an absolute path, or a type of file system such as fuse.glusterfs";
}

std::optional<std::string> objection_to_unchanging(std::string_view entry) {
  if (entry.starts_with('/') && entry != "/") return std::nullopt;
  return "must be an absolute path below /";
}

Verdict judge(const Mount& mount, const Declarations& declared) {
  Verdict verdict = judge_coherence(mount, declared);
  if (verdict.coherence == Coherence::local) return verdict;
  verdict.keeps_pages |= verdict.coherence == Coherence::refreshable;
  const bool keeps_all = has_any(mount, {"nolock", "local_lock=all", "nobrl", "localflock", "localflocks"});
  verdict.keeps_flocks_local = keeps_all || mount.has_option("local_lock=flock");
  verdict.keeps_record_locks_local = keeps_all || mount.has_option("local_lock=posix");
  return verdict;
}

Verdict judge_as_counted(const Mount& mount, Declarations declared) {
  declared.counted = {"/"};
  return judge(mount, declared);
}

bool lacks_word(const Mount& mount, const Declarations& declared) {
  return !declared.is_unchanging(mount.path) &&
         judge(mount, declared).coherence != judge_as_counted(mount, declared).coherence;
}

bool needs_screen(const Mount& mount, const Declarations& declared) {
  if (declared.is_unchanging(mount.path)) return false;
  if (mount.type == "autofs") return !is_kernels(mount.path);  // A look may bring any mount about.
  const Verdict verdict = judge(mount, declared);
  return verdict.keeps_pages || verdict.coherence == Coherence::refused;
}

}  // namespace vproc::mounts
