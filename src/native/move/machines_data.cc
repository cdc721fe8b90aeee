#include "native/move/machines_data.h"

#include <sys/mman.h>

#include "files/digests.h"
#include "native/move/layout.h"
#include "native/process/process.h"
#include "native/trace/mounts.h"

namespace vproc::native {
namespace {

constexpr std::uint64_t largest_taken = 32 << 20, most_taken = 64 << 20, largest_compared = 512 << 20;

bool is_view_of_same_file(const procfs::Mapping& one, const procfs::Mapping& other) {
  return one.inode == other.inode && one.name == other.name;
}

// A mapping may go beyond the end of its file.
bool is_whole(pid_t pid, const procfs::Mapping& mapping) {
  const Extent last_page{mapping.end - page_size, 1};
  char byte = 0;
  return Memory(pid).read({&last_page, 1}, &byte);
}

}  // namespace

bool is_in_systems_folder(std::string_view path) {
  constexpr std::array folders{"/usr/", "/var/", "/run/", "/etc/", "/opt/"};
  return std::ranges::any_of(folders, [&](const char* folder) { return path.starts_with(folder); });
}

bool may_be_machines_data(const procfs::Mapping& mapping, const Mappings& all) {
  return mapping.protection == PROT_READ && is_in_systems_folder(mapping.name) &&
         !mounts::is_removed(mapping.name) && std::ranges::none_of(all, [&](const procfs::Mapping& other) {
           return is_view_of_same_file(mapping, other) && other.protection != PROT_READ;
         });
}

MachinesData::MachinesData(const Process& process) {
  const auto& places = process.services().places;
  if (!places) return;
  const pid_t pid = process.real_pid();
  const Mappings all = procfs::brief_mappings(pid);
  const std::vector<Mount> mounted = mounts_of(pid);
  std::map<std::pair<std::string, std::uint64_t>, std::uint64_t> sizes;
  for (const procfs::Mapping& mapping : all) {
    if (!may_be_machines_data(mapping, all) || places->is_local(mapping.name)) continue;
    const Mount* mount = mounts::mount_holding(mapping.name, mounted);
    if (mount == nullptr || mount->is_served()) continue;
    const bool can_be_copied =
        is_whole(pid, mapping) && !(mapping.shared && may_be_made_writable(pid, mapping));
    sizes[{mapping.name, mapping.inode}] += can_be_copied ? mapping.size() : largest_compared + 1;
  }
  std::uint64_t total = 0;
  for (const auto& [file, size] : sizes) {
    if (size <= largest_taken && total + size <= most_taken) {
      total += size;
      taken_.insert(file);
    } else if (size <= largest_compared) {  // FileIdentity then has the digest.
      process.self().strand().call_on_thread(
          [path = file.first] { return files::digest_of_file(path).has_value(); });
    }
  }
}

void MachinesData::detach(Mappings& mappings) const {
  for (procfs::Mapping& mapping : mappings) {
    if (!takes_along(mapping.name, mapping.inode)) continue;
    mapping.name += removed_mark;
    mapping.shared = false;
  }
}

}  // namespace vproc::native
