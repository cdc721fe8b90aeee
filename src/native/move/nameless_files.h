// Files that have no name and that no other process has: memfds, deleted files and anonymous shared memory.
// They go along with the process, and their contents travel as if they were memory of its own.
//
// The image has one mapping that the original lacks, the *window*, in which all their data lie end to end.
// The source's Memory reads the window from the files. The copy gets it like any other mapping, writes it
// into new files, maps those where the original had its own, and unmaps it.
#pragma once

#include <map>
#include <set>

#include "native/move/pages.h"
#include "native/trace/injector.h"
#include "ties/places.h"

namespace vproc::native {

class Process;
struct DescriptorImage;
struct Services;

struct NamelessFile {
  struct View {  // A mapping.
    Extent place;
    std::uint64_t offset = 0;
    int protection = 0;
    bool is_private = false;
  };
  std::string name;  // As /proc shows it.
  std::uint64_t inode = 0, size = 0;
  std::uint32_t mode = 0600;
  Duration modified{};
  int seals = 0;
  std::vector<Extent> data;  // By their offsets in the file.
  std::vector<View> views;
  std::map<Address, std::string> own_pages;  // Those of its private views that the program has written.
  int workbench = 0;                         // The descriptor by which the copy fills it.

  // Of the right size, and all holes. Throws Refusal.
  RealFd make(Services& services) const;
};

// Whether the destination could make the like of the deleted file behind the descriptor.
bool is_nameless(pid_t pid, int fd, std::string_view name, const ties::Places& places);

// By a name as /proc shows it. The pages that the program had written before its move are part of such a
// copy.
bool is_copy_of_library(std::string_view name);

// Finds the contents and the mappings of a frozen process's nameless files.
class NamelessCapture {
 public:
  // Adds to `descriptors` the files that are only mapped. Each mapping of any of them becomes an anonymous
  // one. Throws Refusal.
  NamelessCapture(const Process& process, DescriptorImage& descriptors, Mappings& mappings);

  bool is_needed() const;
  void note_written_library_pages(std::set<Address>& pages) const;
  // Which pages of shared memory exist, only the process itself can find out.
  void add_questions(CallTable& table);
  // The end of a view of a file that is only mapped, where no other view goes on. The file's size cannot be
  // asked for, and mremap could show the program what lies beyond. So it is tried, in two spare pages.
  struct Edge {
    Address last_page = 0;
    std::string name;

    void add_probe(CallTable& table, Address spare) const;
    void check(pid_t pid, Address spare) const;  // Throws Refusal if the file goes on.
  };
  std::vector<Edge> edges() const;
  // Once that has run. Adds the window to the mappings.
  Window finish(const CallTable& table, Mappings& mappings);

 private:
  struct Question {
    std::size_t file = 0;
    NamelessFile::View view;
    Address answer = 0;  // 0 if any page may have data.
  };
  void take_view(const procfs::Mapping& mapping, const Mappings& views);
  void add_own_pages(NamelessFile& file, std::uint64_t& pages_left) const;
  void add_from_descriptor(Window& window, NamelessFile& file, int fd) const;
  void add_from_memory(Window& window, std::size_t file, const CallTable& table);

  const Process& process_;
  DescriptorImage& descriptors_;
  std::vector<Question> questions_;
  std::vector<Extent> library_views_;
  // Where a removed library's views without rights begin, if an earlier move has made a memfd of it. Of a
  // file on a disk, mincore would hide pages that exist.
  std::set<Address> gaps_in_memory_;
};

// Fills the copy's files from the window, and maps them.
void add_filling(CallTable& table, const std::vector<NamelessFile>& files, Extent window);
// Once that has run. Throws Refusal.
void write_own_pages(pid_t copy, const std::vector<NamelessFile>& files);

}  // namespace vproc::native
