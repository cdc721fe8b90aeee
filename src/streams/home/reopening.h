// Opens a file on this node that another node had open, at the offset where that one left it.
#pragma once

#include "streams/home/file_record.h"

namespace vproc::streams {

// For a file whose former home lives, and has stopped using it. ESTALE if the path means another file here.
void reopen(FileSystem& files, const Job& job, const FilePlace& place,
            FileCallback<std::shared_ptr<File>> done);

// The kernel may put it after the name of a file that still has that name.
inline constexpr std::string_view mark_of_removal = " (deleted)";
// A name by which FileSystem::open finds a file that has lost `path`: among those that the job's agent has
// open, or else in the same folder.
std::string name_by_number(std::uint64_t inode, std::string_view path);
FilePlace place_of_twin(const OpenFileStatus& log);  // For another opening that appends to it.

// Writes that a dead home was sent, and that its record has as begun. It may have made them.
using UnansweredWrites = absl::btree_map<RequestName, std::string>;

struct Inheritance {
  std::shared_ptr<File> file;
  Answers answers;  // `lost_answer`, to each write that may have been made.
};

// Fails with `damaged_file` or `lost_stream`.
void reopen_after_death(FileSystem& files, const Job& job, const FileRecord& record, UnansweredWrites writes,
                        FileCallback<Inheritance> done);

// `tail` is what has been appended to a file since its record was made.
bool may_have_been_appended(std::string_view tail, std::string_view data);

}  // namespace vproc::streams
