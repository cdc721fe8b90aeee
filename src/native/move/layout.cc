#include "native/move/layout.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

namespace vproc::native {
namespace {

using procfs::Mapping;

// Two openings of one file give mappings that never merge, so a file's is kept only if nothing is added to
// it.
bool may_become(const Mapping& was, const Mapping& is) {
  if (was.is_kernels() || is.is_kernels() || was.is_file() != is.is_file()) return false;
  if (!is.is_file()) return was.grows_down == is.grows_down && was.shared == is.shared;
  return was.name == is.name && was.inode == is.inode && was.shared == is.shared &&
         was.offset - was.start == is.offset - is.start && was.start <= is.start && is.end <= was.end;
}

void add_huge_pages(CallTable& table, const Mapping& mapping, Address start, Address end) {
  static const bool are_supported = madvise(nullptr, 0, MADV_HUGEPAGE) == 0;
  if (mapping.wants_huge_pages && are_supported)
    table.add("madvise", SYS_madvise, start, end - start, MADV_HUGEPAGE);
}

int flags_for(const Mapping& mapping) {
  return MAP_FIXED | MAP_NORESERVE | (mapping.shared ? MAP_SHARED : MAP_PRIVATE);
}

void add_memory(CallTable& table, const Mapping& mapping, Address start, Address end) {
  if (start == end) return;
  table.add("mmap", SYS_mmap, start, end - start, mapping.protection,
            flags_for(mapping) | MAP_ANONYMOUS | (mapping.grows_down ? MAP_GROWSDOWN : 0), -1, 0);
  add_huge_pages(table, mapping, start, end);  // Before its pages arrive, or they would be small ones.
}

// Through one opening, so that neighbours can merge again. A FIFO in the file's place must not hold us up.
Address add_file(CallTable& table, const std::string& path, const std::vector<const Mapping*>& mappings,
                 int free_fd) {
  table.add(path, SYS_open, table.put_bytes(path), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  const Address look = Identifier::add_look(table, path, free_fd, "");
  for (const Mapping* mapping : mappings) {
    table.add(path, SYS_mmap, mapping->start, mapping->size(), mapping->protection, flags_for(*mapping),
              free_fd, mapping->offset);
  }
  table.add("close", SYS_close, free_fd);
  return look;
}

void add_unmappings(CallTable& table, const Mappings& before, const std::vector<Kept>& kept) {
  auto next = kept.begin();
  for (const Mapping& mapping : before) {
    if (mapping.is_kernels()) continue;
    Address from = mapping.start;
    const auto unmap_to = [&](Address end) {
      if (from < end) table.add("munmap", SYS_munmap, from, end - from);
    };
    for (; next != kept.end() && (next->was == nullptr || next->was == &mapping); ++next) {
      if (next->was == nullptr) continue;
      unmap_to(next->part.start);
      from = next->part.end();
    }
    unmap_to(mapping.end);
  }
}

}  // namespace

std::optional<std::string> objection_to(const Mapping& mapping) {
  const bool is_deleted = mounts::is_removed(mapping.name);
  if (mapping.shared && (is_deleted || !mapping.is_file() || (mapping.protection & PROT_WRITE) != 0))
    return fmt::format("it has shared memory ({})", mapping.name);
  const bool is_plain = mapping.name.empty() || mapping.name == "[heap]" || mapping.name == "[stack]" ||
                        mapping.name.starts_with("[anon:") || mapping.is_kernels() || mapping.is_file();
  if (is_deleted || !is_plain) return fmt::format("it has mapped {}", mapping.name);
  return std::nullopt;
}

// The mode of this link shows how the file was opened. Only following it takes a privilege.
bool may_be_made_writable(pid_t pid, const procfs::Mapping& mapping) {
  const std::string link = procfs::path(pid, fmt::format("map_files/{:x}-{:x}", mapping.start, mapping.end));
  struct stat found {};
  return lstat(link.c_str(), &found) != 0 || (found.st_mode & S_IWUSR) != 0;
}

Address find_gap(Mappings taken, Address lowest, std::uint64_t size) {
  std::ranges::sort(taken, {}, &Mapping::start);
  for (const Mapping& mapping : taken) {
    if (mapping.start >= lowest + size) break;
    lowest = std::max(lowest, mapping.end);
  }
  return lowest;
}

// Each mapping keeps pages from only one old one. Two that both have pages may refuse to merge, and the
// program's mremap would then fail.
std::vector<Kept> kept_parts(const Mappings& before, const Mappings& after) {
  std::vector<Kept> kept;
  kept.reserve(after.size());
  auto first = before.begin();
  for (const Mapping& is : after) {
    const auto worth = [&](const Kept& one) {
      return std::pair(one.was != nullptr && one.was->protection == is.protection, one.part.size);
    };
    Kept best{{is.start, 0}};
    while (first != before.end() && first->end <= is.start) ++first;
    for (auto was = first; was != before.end() && was->start < is.end; ++was) {
      const Address start = std::max(was->start, is.start);
      const Kept one{{start, std::min(was->end, is.end) - start}, &*was};
      if (may_become(*was, is) && worth(one) > worth(best)) best = one;
    }
    kept.push_back(best);
  }
  return kept;
}

Looks add_rearrangement(CallTable& table, const Mappings& before, const Mappings& after, int free_fd) {
  const std::vector<Kept> kept = kept_parts(before, after);
  add_unmappings(table, before, kept);
  std::map<MappedFile, std::vector<const Mapping*>> files;
  for (std::size_t i = 0; i < after.size(); ++i) {
    const auto& [part, was] = kept[i];
    const Mapping& is = after[i];
    if (is.is_kernels()) continue;
    if (was != nullptr && was->protection != is.protection)
      table.add("mprotect", SYS_mprotect, part.start, part.size, is.protection);
    if (is.is_file()) {
      if (was == nullptr) files[{is.name, is.inode}].push_back(&is);  // It is kept whole, or not at all.
      continue;
    }
    // What is added to a kept part must be like it, or the two would stay apart.
    if (was != nullptr) add_huge_pages(table, is, part.start, part.end());
    add_memory(table, is, is.start, part.start);
    add_memory(table, is, part.end(), is.end);
  }
  Looks looks;
  for (const auto& [file, mappings] : files) looks[file] = add_file(table, file.first, mappings, free_fd);
  return looks;
}

}  // namespace vproc::native
