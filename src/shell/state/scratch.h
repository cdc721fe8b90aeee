// The state of the command under way: its words so far, and how far its calls have got. A process that
// has none gives its Scratch back to the node, so one that is only waiting for a child carries none.
#pragma once

#include <string>
#include <vector>

#include "shell/code/code.h"
#include "streams/io.h"

namespace vproc::shell {

// The open words. Only the outermost can be split into fields.
struct OpenWords {
  struct Mark {
    std::uint32_t start = 0;  // In `text`.
    WordMode mode = WordMode::string;
  };
  // How far the instruction under way has got with a long value, or with the arguments.
  struct Cursor {
    std::uint32_t argument = 0;
    std::uint32_t next = 0, end = 0;  // The bytes of the value that are still to be added, if they differ.
  };

  std::vector<Mark> marks;
  Cursor cursor;
  std::string text;
  std::string pattern;       // The current field again, with its quoted characters escaped.
  bool in_field = false;     // It counts, even if it is empty.
  bool after_blank = false;  // The last field ended at IFS white space, which one other separator may join.
};

// Pathname expansion, one directory at a time.
struct Globbing {
  struct Field {
    Text text;
    std::string pattern;  // Empty if it is only queued behind one that has a pattern.
  };
  struct Branch {
    std::string path, pattern;  // What is matched so far, and what is left.
  };
  std::vector<Field> fields;
  std::uint32_t next = 0;  // The field being expanded.
  std::vector<Branch> branches;
  bool has_matched = false;
};

// A call that must end before the next instruction, but whose answer no instruction waits for.
struct Effect {
  Io io;
  Text builtin;  // If not empty, this is its output, and a failure is its failure.
};

// What the file system has said to the instruction under way.
struct Answer {
  int error = 0;
  std::string data;
  Stream stream;
  FileStatus status;
  std::vector<std::string> names;
  std::uint64_t count = 0;
};

// How far a builtin that works through its operands one by one has got.
struct Progress {
  std::uint32_t done = 0;
  int status = 0;
  bool calling = false;  // A Vproc call awaits its result.
  bool waited = false;
  bool begun = false;
};

struct Scratch {
  bool is_idle() const {
    return words.empty() && open.marks.empty() && effects.empty() && !io && answers.empty() &&
           input.empty() && capture == nullptr && substitution_status == 0 && !progress.waited;
  }

  std::vector<Text> words;
  OpenWords open;
  Globbing globbing;
  std::vector<Effect> effects;
  Io io;
  std::vector<Answer> answers;
  Progress progress;
  std::string input;  // What `read` or a substitution has read so far.
  Stream capture;     // The output of the substitution that is running.
  int substitution_status = 0;
};

}  // namespace vproc::shell
