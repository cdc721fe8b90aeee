#include "native/move/nameless_files.h"

#include <dirent.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>

#include <boost/icl/interval_set.hpp>
#include <cstring>
#include <numeric>
#include <set>

#include "native/move/descriptors.h"
#include "native/move/layout.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {
namespace {

using procfs::Mapping;

constexpr std::string_view deleted = " (deleted)", memfd = "/memfd:", anonymous = "/dev/zero (deleted)";
constexpr Address lowest_window = Address{1} << 46;  // Far above where the copy is worked on.
constexpr std::uint64_t largest_write = 64 << 20;
constexpr std::uint64_t most_pages_asked_about = Injector::scratch_size / 2;
constexpr std::size_t longest_memfd_name = 249;
constexpr std::uint64_t most_own_pages = 256;  // They travel in the image.

std::uint64_t whole_pages(std::uint64_t size) { return (size + page_size - 1) / page_size * page_size; }

bool is_in_memory(std::string_view name) { return name.starts_with(memfd) || name == anonymous; }

std::string folder_of(std::string_view name) { return std::string(name.substr(0, name.rfind('/') + 1)); }

// The kernel's own files look like deleted ones at the root: System V memory, huge pages and the like.
bool is_kernels(std::string_view name) { return folder_of(name) == "/" && !is_in_memory(name); }

// A mapping does not tell how many names its file has. glibc makes a named semaphore under one name and links
// it to another, so its folder is searched.
bool may_have_name(const Mapping& mapping, const ties::Places& places) {
  if (is_in_memory(mapping.name)) return false;
  if (is_kernels(mapping.name) || !places.is_local(mapping.name)) return true;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(folder_of(mapping.name).c_str()), closedir);
  if (folder == nullptr) return errno != ENOENT;
  while (const dirent* entry = readdir(folder.get())) {
    if (entry->d_ino == mapping.inode) return true;
  }
  return false;
}

// The path of a library or other installed file that has been removed, or of the memfd that an earlier move
// made for it. Otherwise empty.
std::string_view removed_library(const Mapping& mapping, const Mappings& all, const ties::Places& places) {
  std::string_view path = mapping.name;
  if (path.starts_with(memfd)) path.remove_prefix(memfd.size());
  bool is_library =
      is_in_systems_folder(path) && (is_copy_of_library(mapping.name) || !places.is_local(path));
  for (const Mapping& other : all) {
    if (other.inode != mapping.inode || other.name != mapping.name) continue;
    if (other.shared) return {};
    is_library |= (other.protection & PROT_EXEC) != 0;
  }
  return is_library && path.starts_with('/') ? path : std::string_view();
}

// Nothing else shows such a file, so a memfd is given what its views show now, end to end.
void add_view_of_library(std::vector<NamelessFile>& files, const Mapping& mapping, std::string_view path) {
  const std::string name = fmt::format("{}{}", memfd, path);
  auto file = std::ranges::find_if(
      files, [&](const NamelessFile& known) { return known.inode == mapping.inode && known.name == name; });
  if (file == files.end()) file = files.insert(files.end(), {.name = name, .inode = mapping.inode});
  file->views.push_back({{mapping.start, mapping.size()}, file->size, mapping.protection, true});
  file->size += mapping.size();
}

// MADV_GUARD_INSTALL makes such a page. It cannot be read, though its file may go on behind it.
bool may_be_guard(pid_t pid, Address page) {
  constexpr std::uint64_t is_guard = std::uint64_t{1} << 58;
  const RealFd page_map = RealFd::open(procfs::path(pid, "pagemap"), O_RDONLY);
  std::uint64_t entry = 0;
  const auto at = static_cast<off_t>(page / page_size * sizeof entry);
  return pread(page_map.get(), &entry, sizeof entry, at) != sizeof entry || (entry & is_guard) != 0;
}

// The loader maps the gaps between a library's segments too, with no rights, and they may go beyond its end.
std::uint64_t size_within_file(pid_t pid, const NamelessFile::View& view) {
  if (!view.is_private || view.protection != PROT_NONE) return view.place.size;
  const Memory memory(pid);
  const auto exists = [&](std::uint64_t page) {
    const Extent first_byte{view.place.start + page * page_size, 1};
    char byte = 0;
    return memory.read({&first_byte, 1}, &byte);
  };
  std::uint64_t within = 0, beyond = view.place.size / page_size;
  while (within < beyond) {
    const std::uint64_t page = std::midpoint(beyond - 1, within);
    if (exists(page)) {
      within = page + 1;
    } else {
      beyond = page;
    }
  }
  return may_be_guard(pid, view.place.start + within * page_size) ? view.place.size : within * page_size;
}

// Of a private view.
std::vector<Address> written_pages(pid_t pid, Extent place) {
  constexpr std::uint64_t exists = std::uint64_t{3} << 62, is_files = std::uint64_t{1} << 61;
  std::vector<std::uint64_t> entries(place.size / page_size);
  const auto bytes = std::as_writable_bytes(std::span(entries));
  const RealFd page_map = RealFd::open(procfs::path(pid, "pagemap"), O_RDONLY);
  const auto at = static_cast<off_t>(place.start / page_size * sizeof entries[0]);
  if (pread(page_map.get(), bytes.data(), bytes.size(), at) != std::ssize(bytes))
    throw Refusal("the map of its pages cannot be read");
  std::vector<Address> pages;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if ((entries[i] & exists) != 0 && (entries[i] & is_files) == 0)
      pages.push_back(place.start + i * page_size);
  }
  return pages;
}

bool is_any_memory_swapped() {
  struct sysinfo machine {};
  return sysinfo(&machine) != 0 || machine.freeswap != machine.totalswap;
}

// It is shown as "#inode", and may yet be given a name, but only through the mount on which it was made.
bool was_made_unnamed(std::string_view name) { return name.substr(name.rfind('/')).starts_with("/#"); }

RealFd make_unnamed(const agent::Agent& agent, const std::string& folder) {
  const std::string path = agent.programs_root() >= 0 ? "." + folder : folder;
  return RealFd(openat(agent.programs_root(), path.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
}

RealFd make_in_memory(std::string_view name) {
  name.remove_prefix(name.starts_with(memfd) ? memfd.size() : name.rfind('/') + 1);
  if (name.ends_with(deleted)) name.remove_suffix(deleted.size());
  return RealFd(
      memfd_create(std::string(name.substr(0, longest_memfd_name)).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
}

void add_piece(Window& window, NamelessFile& file, Extent data, Window::Piece piece) {
  piece.offset = window.place.size;
  window.pieces.push_back(std::move(piece));
  window.place.size += whole_pages(data.size);
  file.data.push_back(data);
}

// Each part of the window is freed once it has been written, so the data are never in memory twice over.
void add_writes(CallTable& table, const NamelessFile& file, Address& from) {
  for (const Extent& data : file.data) {
    for (std::uint64_t done = 0; done < data.size; done += largest_write) {
      const std::uint64_t size = std::min(data.size - done, largest_write);
      table.add_whole(file.name, size, SYS_pwrite64, file.workbench, from + done, size, data.start + done);
      if (size == largest_write) table.add("madvise", SYS_madvise, from + done, size, MADV_DONTNEED);
    }
    from += whole_pages(data.size);
  }
}

}  // namespace

// A file server is never asked, since that could hold up the agent.
RealFd NamelessFile::make(Services& services) const {
  agent::Agent& agent = services.agent;
  const bool needs_its_folder = !is_in_memory(name) && was_made_unnamed(name);
  if (needs_its_folder && !agent.mount_proc()) throw Refusal(fmt::format("cannot make the like of {}", name));
  RealFd made;
  if (!is_in_memory(name) && services.local_places().is_local(name))
    made = make_unnamed(agent, folder_of(name));
  if (!made && !needs_its_folder && !is_in_memory(name))
    made = make_unnamed(agent, services.local_places().disk());
  if (!made && !needs_its_folder) made = make_in_memory(name);
  if (!made || ftruncate(made.get(), static_cast<off_t>(size)) != 0)
    throw Refusal(fmt::format("cannot make the like of {}: {}", name, std::strerror(errno)));
  return made;
}

// Only a file on one of the machine's disks or in its memory will do, since the agent reads it.
bool is_nameless(pid_t pid, int fd, std::string_view name, const ties::Places& places) {
  if (!name.ends_with(deleted) || is_kernels(name)) return false;
  const std::string link = procfs::path(pid, fmt::format("fd/{}", fd));
  if (struct statfs system{}; is_in_memory(name))
    return statfs(link.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
  struct statx found {};
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_NLINK | STATX_TYPE, &found) != 0 ||
      !S_ISREG(found.stx_mode) || found.stx_nlink != 0)
    return false;
  return places.is_local(name) || (found.stx_dev_major != 0 && !was_made_unnamed(name));
}

bool is_copy_of_library(std::string_view name) {
  return name.starts_with(memfd) && name.substr(memfd.size()).starts_with('/');
}

NamelessCapture::NamelessCapture(const Process& process, DescriptorImage& descriptors, Mappings& mappings)
    : process_(process), descriptors_(descriptors) {
  const auto is_view = [](const Mapping& one) {
    return one.name.ends_with(deleted) && !is_kernels(one.name);
  };
  Mappings views;
  std::ranges::copy_if(mappings, std::back_inserter(views), is_view);
  for (const Mapping& view : views) take_view(view, views);
  for (Mapping& mapping : mappings) {
    if (!is_view(mapping)) continue;
    // So the destination must have room for all that it may write.
    mapping.is_copied_whole = !mapping.shared && mapping.protection != PROT_NONE;
    mapping.has_own_pages = false;
    mapping.name.clear();
    mapping.offset = 0;
    mapping.inode = 0;
  }
}

bool NamelessCapture::is_needed() const { return !descriptors_.nameless.empty(); }

void NamelessCapture::take_view(const Mapping& mapping, const Mappings& views) {
  std::vector<NamelessFile>& files = descriptors_.nameless;
  auto file = std::ranges::find_if(files, [&](const NamelessFile& known) {
    return known.inode == mapping.inode && known.name == mapping.name;
  });
  // Only a descriptor shows what lies under the pages that the program has written, and may yet give up.
  if (!mapping.shared && (file == files.end() || !descriptors_.number_of_nameless(file - files.begin()))) {
    const std::string_view library = removed_library(mapping, views, process_.services().local_places());
    if (library.empty()) throw Refusal(fmt::format("it has mapped {}", mapping.name));
    if (mapping.protection == PROT_NONE && is_in_memory(mapping.name)) gaps_in_memory_.insert(mapping.start);
    library_views_.push_back({mapping.start, mapping.size()});
    return add_view_of_library(files, mapping, library);
  }
  if (file == files.end()) {
    if (may_have_name(mapping, process_.services().local_places()) ||
        is_open_elsewhere(process_, mapping.inode, mapping.name) ||
        is_mapped_elsewhere(process_, mapping.inode, mapping.name)) {
      throw Refusal(fmt::format("it has shared memory ({})", mapping.name));
    }
    file = files.insert(files.end(), {.name = mapping.name, .inode = mapping.inode});
  }
  file->views.push_back(
      {{mapping.start, mapping.size()}, mapping.offset, mapping.protection, !mapping.shared});
}

void NamelessCapture::note_written_library_pages(std::set<Address>& pages) const {
  for (const Extent& place : library_views_)
    std::ranges::copy(written_pages(process_.real_pid(), place), std::inserter(pages, pages.end()));
}

void NamelessCapture::add_own_pages(NamelessFile& file, std::uint64_t& pages_left) const {
  constexpr std::uint64_t largest_searched = std::uint64_t{4} << 30;
  const auto refusal = [&] { return Refusal(fmt::format("it has a private copy of {}", file.name)); };
  for (const NamelessFile::View& view : file.views) {
    if (!view.is_private) continue;
    if (view.place.size > largest_searched) {
      const Mappings all = procfs::mappings(process_.real_pid());
      const auto mapping = std::ranges::find(all, view.place.start, &Mapping::start);
      if (mapping == all.end() || mapping->has_own_pages) throw refusal();
      continue;
    }
    const RealFd memory = RealFd::open(procfs::path(process_.real_pid(), "mem"), O_RDONLY);
    for (const Address at : written_pages(process_.real_pid(), view.place)) {
      if (pages_left-- == 0) throw refusal();
      std::string& page = file.own_pages[at] = std::string(page_size, '\0');
      if (pread(memory.get(), page.data(), page.size(), static_cast<off_t>(at)) != std::ssize(page))
        throw refusal();
    }
  }
}

// To read a page of shared memory that does not exist would make it.
void NamelessCapture::add_questions(CallTable& table) {
  const bool is_swapping = is_needed() && is_any_memory_swapped();
  std::uint64_t pages_left = most_pages_asked_about;
  for (std::size_t index = 0; index < descriptors_.nameless.size(); ++index) {
    const NamelessFile& file = descriptors_.nameless[index];
    if (descriptors_.number_of_nameless(index)) continue;
    for (const NamelessFile::View& view : file.views) {
      Question& question = questions_.emplace_back(Question{index, view});
      const std::uint64_t pages = view.place.size / page_size;
      const bool shows_memory =
          view.is_private ? gaps_in_memory_.contains(view.place.start) : is_in_memory(file.name);
      if (is_swapping || !shows_memory || pages > pages_left) continue;
      pages_left -= pages;
      question.answer = table.put_bytes(std::string(pages, '\0'));
      table.add("mincore", SYS_mincore, view.place.start, view.place.size, question.answer);
    }
  }
}

std::vector<NamelessCapture::Edge> NamelessCapture::edges() const {
  std::vector<Edge> edges;
  for (const Question& question : questions_) {
    const NamelessFile& file = descriptors_.nameless[question.file];
    const std::uint64_t end = question.view.offset + question.view.place.size;
    const auto goes_on = [end](const NamelessFile::View& view) {
      return end - view.offset < view.place.size;
    };
    if (!question.view.is_private && std::ranges::none_of(file.views, goes_on))
      edges.push_back({question.view.place.end() - page_size, file.name});
  }
  return edges;
}

// With an old size of 0, mremap makes another view of shared memory.
void NamelessCapture::Edge::add_probe(CallTable& table, Address spare) const {
  table.add(name, SYS_mremap, last_page, 0, 2 * page_size, MREMAP_MAYMOVE | MREMAP_FIXED, spare);
}

void NamelessCapture::Edge::check(pid_t pid, Address spare) const {
  const Extent beyond{spare + page_size, 1};
  if (char byte = 0; Memory(pid).read({&beyond, 1}, &byte))
    throw Refusal(fmt::format("it has mapped only a part of {}", name));
}

Window NamelessCapture::finish(const CallTable& table, Mappings& mappings) {
  std::set<int> taken;
  for (const DescriptorImage::Open& open : descriptors_.opens)
    taken.insert(open.numbers.begin(), open.numbers.end());
  Window window;
  int workbench = STDERR_FILENO;
  std::uint64_t own_pages_left = most_own_pages;
  for (std::size_t index = 0; index < descriptors_.nameless.size(); ++index) {
    NamelessFile& file = descriptors_.nameless[index];
    if (const std::optional<int> fd = descriptors_.number_of_nameless(index)) {
      add_from_descriptor(window, file, *fd);
      add_own_pages(file, own_pages_left);
    } else {
      add_from_memory(window, index, table);
    }
    for (++workbench; taken.contains(workbench);) ++workbench;
    file.workbench = workbench;
    descriptors_.opens.push_back(
        {DescriptorImage::NamelessOpening{static_cast<std::uint32_t>(index), O_RDWR}, {workbench}});
  }
  if (window.place.size == 0) return window;
  // A page is left free on each side, so that the copy's window merges with nothing.
  window.place.start = find_gap(mappings, lowest_window, window.place.size + 2 * page_size) + page_size;
  mappings.insert(std::ranges::upper_bound(mappings, window.place.start, {}, &Mapping::start),
                  {.start = window.place.start,
                   .end = window.place.end(),
                   .protection = PROT_READ | PROT_WRITE,
                   .is_copied_whole = true});
  return window;
}

// Through a description of our own, since looking for holes moves the offset.
void NamelessCapture::add_from_descriptor(Window& window, NamelessFile& file, int fd) const {
  const auto own = std::make_shared<RealFd>(
      RealFd::open(procfs::path(process_.real_pid(), fmt::format("fd/{}", fd)), O_RDONLY));
  struct stat status {};
  if (fstat(own->get(), &status) != 0)
    throw Refusal(fmt::format("it holds {}, which cannot be read", file.name));
  file.size = status.st_size;
  file.mode = status.st_mode & ALLPERMS;
  file.modified = status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns;
  if (is_in_memory(file.name)) file.seals = std::max(fcntl(own->get(), F_GET_SEALS), 0);
  for (off_t start = 0, end = 0; end < status.st_size;) {
    start = lseek(own->get(), end, SEEK_DATA);
    if (start < 0 && errno == ENXIO) break;
    end = lseek(own->get(), start, SEEK_HOLE);
    if (end <= start) throw Refusal(fmt::format("it holds {}, which cannot be read", file.name));
    const Extent data{static_cast<std::uint64_t>(start), static_cast<std::uint64_t>(end - start)};
    add_piece(window, file, data, {.file = own, .from = data.start});
  }
}

// Two views may show the same page.
void NamelessCapture::add_from_memory(Window& window, std::size_t index, const CallTable& table) {
  using Interval = boost::icl::right_open_interval<std::uint64_t>;
  using Offsets = boost::icl::interval_set<std::uint64_t, std::less, Interval>;
  NamelessFile& file = descriptors_.nameless[index];
  Offsets done;
  for (const auto& [asked_about, view, answer] : questions_) {
    if (asked_about != index) continue;
    const Interval shown(view.offset, view.offset + view.place.size);
    file.size = std::max(file.size, shown.upper());
    Offsets existing;
    if (answer == 0)
      existing += Interval(view.offset, view.offset + size_within_file(process_.real_pid(), view));
    for (std::uint64_t page = 0; answer != 0 && page < view.place.size / page_size; ++page) {
      const std::uint64_t offset = view.offset + page * page_size;
      if ((table.get<std::uint8_t>(answer + page) & 1) != 0) existing += Interval(offset, offset + page_size);
    }
    existing -= done;
    done += existing;
    for (const Interval& part : existing) {
      add_piece(window, file, {part.lower(), boost::icl::length(part)},
                {.from = view.place.start + (part.lower() - view.offset)});
    }
  }
}

// F_SEAL_WRITE cannot be added to a file that is mapped, and F_SEAL_FUTURE_WRITE would forbid the mappings
// that the original made before it.
void add_filling(CallTable& table, const std::vector<NamelessFile>& files, Extent window) {
  Address from = window.start;
  for (const NamelessFile& file : files) {
    add_writes(table, file, from);
    const timespec modified{file.modified / 1s, (file.modified % 1s).count()};
    table.add(file.name, SYS_utimensat, file.workbench, 0, table.put(std::array{modified, modified}), 0);
    table.add(file.name, SYS_fchmod, file.workbench, file.mode);
    const bool is_frozen = (file.seals & F_SEAL_WRITE) != 0;
    if (is_frozen) table.add(file.name, SYS_fcntl, file.workbench, F_ADD_SEALS, file.seals);
    for (const auto& [place, offset, protection, is_private] : file.views) {
      const int kind = is_private ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
      table.add(file.name, SYS_mmap, place.start, place.size, protection, kind | MAP_FIXED, file.workbench,
                offset);
    }
    if (!is_frozen && file.seals != 0)
      table.add(file.name, SYS_fcntl, file.workbench, F_ADD_SEALS, file.seals);
    table.add("close", SYS_close, file.workbench);
  }
  if (window.size != 0) table.add("munmap", SYS_munmap, window.start, window.size);
}

// Through /proc, since a page may have been made read-only.
void write_own_pages(pid_t copy, const std::vector<NamelessFile>& files) {
  RealFd memory;
  for (const NamelessFile& file : files) {
    for (const auto& [at, page] : file.own_pages) {
      if (!memory) memory = RealFd::open(procfs::path(copy, "mem"), O_WRONLY);
      if (pwrite(memory.get(), page.data(), page.size(), static_cast<off_t>(at)) != std::ssize(page))
        throw Refusal(fmt::format("cannot give it its private copy of {}", file.name));
    }
  }
}

}  // namespace vproc::native
