// Our stdout, if it is a file and no log: it is not appended to, nor is it stderr too. What a lost attempt
// wrote stays in it if a later one may skip the writer. The job must then not give 0 with a line in it twice.
#pragma once

#include <sys/types.h>

#include <vector>

namespace vproc::cli {

class ResultFile {
 public:
  ResultFile();  // Before the job's first attempt.

  bool exists() const { return !starts_.empty(); }
  void note_next_attempt();
  bool has_several_attempts() const { return starts_.size() > 1; }
  bool has_repeats() const;
  static void warn_of_repeats();

 private:
  std::vector<off_t> starts_;  // Of each attempt's output that is there.
};

}  // namespace vproc::cli
