// Opens a file on this node that another node had open, at the offset where that one left it.
#pragma once

#include "streams/home/file_record.h"

namespace vproc::streams {

// For a file whose former home lives, and has stopped using it. ESTALE if the path means another file here.
void reopen(FileSystem& files, const Job& job, const FilePlace& place,
            FileCallback<std::shared_ptr<File>> done);

// Writes that a dead home was sent, and that its record has as begun. It may have made them.
using UnansweredWrites = absl::btree_map<RequestName, std::string>;

struct Inheritance {
  std::shared_ptr<File> file;
  Answers answers;  // To those of the writes that must not be made again.
};

// Fails with `damaged_file` or `lost_stream`.
void reopen_after_death(FileSystem& files, const Job& job, const FileRecord& record, UnansweredWrites writes,
                        FileCallback<Inheritance> done);

// Finds `writes` in what was appended to a file since its record was made. Other writers' lines may lie
// between them, and the last may be cut short.
Answers find_appended(std::string_view tail, UnansweredWrites writes);

// For a file that others write too, whose `tail` follows `before`. Where they may have written the very bytes
// of one of the `writes`, nobody can tell whether it was made, and its answer becomes `lost_answer`.
void doubt_appended(std::string_view before, std::string_view tail, const UnansweredWrites& writes,
                    Answers& answers);

}  // namespace vproc::streams
