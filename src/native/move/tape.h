// A parked process's memory, in a file. It has the chunks of a move, end to end. All that says what they
// should be stays in the image, so a file that has been cut short, damaged or replaced is never taken for the
// tape.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "native/move/descriptors.h"
#include "native/trace/task.h"

namespace vproc::native {

class PageReader;

struct Tape {
  struct Version {
    std::string path;
    std::uint64_t inode = 0, size = 0;
    Duration modified{};
    bool operator==(const Version&) const = default;
  };

  std::string path;
  std::uint64_t digest = 0;
  std::uint64_t bytes = 0;  // Of memory.
  // A program that went on after one of its open files was rewritten would have half of each version.
  std::vector<Version> open_files;
};

// Both throw Refusal. The first fills in `tape`, and gives up if that freeze of the process ends.
Task write_tape(Process& process, std::uint64_t freeze, const DescriptorImage& descriptors,
                std::shared_ptr<PageReader> pages, Tape& tape);
Task play_tape(Process& copy, const Tape& tape);

}  // namespace vproc::native
