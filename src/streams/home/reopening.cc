#include "streams/home/reopening.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/invariant.h"

namespace vproc::streams {
namespace {

constexpr std::uint64_t longest_tail = 64 << 20;

struct Reopened {
  std::shared_ptr<File> file;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
};

// The inode tells whether the path means the same file here as it did there. But a process that has given up
// root can choose its file's number, and have the path lead to root's file on another file system.
void open_at(FileSystem& files, const Job& job, const FilePlace& place, FileCallback<Reopened> done) {
  const int flags = place.flags & ~(O_CREAT | O_EXCL | O_TRUNC);
  files.open(job, place.path, flags, 0, [=](OrErrno<std::shared_ptr<File>> file) {
    if (!file) return done(tl::unexpected(file.error()));
    (*file)->seek(static_cast<std::int64_t>(place.offset), SEEK_SET, [](const auto&) {});
    (*file)->locate([=](const OrErrno<FilePlace>& found) {
      if (!found || found->inode != place.inode || found->offset != place.offset)
        return done(tl::unexpected(ESTALE));
      if (job.uid == root_uid && Uid{place.owner} != root_uid && found->owner != place.owner)
        return done(tl::unexpected(EPERM));
      done(Reopened{*file, found->size, found->modified_ns});
    });
  });
}

void read_exactly(const std::shared_ptr<File>& file, std::size_t size,
                  const std::shared_ptr<std::string>& bytes, const FileCallback<std::string>& done) {
  if (bytes->size() >= size) return done(std::move(*bytes));
  file->read(std::min(size - bytes->size(), 16 * chunk_size), Until::any,
             [=](const OrErrno<std::string>& piece) {
               if (!piece || piece->empty()) return done(tl::unexpected(EIO));
               bytes->append(*piece);
               read_exactly(file, size, bytes, done);
             });
}

void read_between(FileSystem& files, const Job& job, FilePlace place, std::uint64_t start, std::uint64_t end,
                  const FileCallback<std::string>& done) {
  const std::uint64_t size = end - start;
  if (size > longest_tail) return done(tl::unexpected(EFBIG));
  place.flags = O_RDONLY;
  place.offset = start;
  open_at(files, job, place, [=](const OrErrno<Reopened>& reader) {
    if (!reader) return done(tl::unexpected(reader.error()));
    read_exactly(reader->file, size, std::make_shared<std::string>(), done);
  });
}

}  // namespace

std::string name_by_number(std::uint64_t inode, std::string_view path) {
  return fmt::format("{} {}{}", inode, path, path.ends_with(mark_of_removal) ? "" : mark_of_removal);
}

FilePlace place_of_twin(const OpenFileStatus& log) {
  FilePlace place{.path = log.path,
                  .flags = O_WRONLY | O_APPEND | (log.flags & O_SYNC),
                  .inode = log.file.inode,
                  .owner = log.file.uid};
  if (place.path.ends_with(mark_of_removal)) place.path.resize(place.path.size() - mark_of_removal.size());
  return place;
}

void reopen(FileSystem& files, const Job& job, const FilePlace& place,
            FileCallback<std::shared_ptr<File>> done) {
  open_at(files, job, place, [=, &files, done = std::move(done)](const OrErrno<Reopened>& by_name) {
    if (by_name) return done(by_name->file);
    // Any other file can stay where it is, but a log must get to its keeper.
    const int error = by_name.error();
    if ((place.flags & O_APPEND) == 0 || (error != ENOENT && error != ESTALE))
      return done(tl::unexpected(error));
    FilePlace renamed = place;
    renamed.path = name_by_number(place.inode, place.path);
    open_at(files, job, renamed, [=](const OrErrno<Reopened>& by_number) {
      if (!by_number) return done(tl::unexpected(error));
      done(by_number->file);
    });
  });
}

// The home may have died in the middle of a write.
bool may_have_been_appended(std::string_view tail, std::string_view data) {
  const std::string_view start = data.substr(0, telling_start);
  for (std::size_t size = 1; size < start.size(); ++size) {
    if (tail.ends_with(start.substr(0, size))) return true;
  }
  return tail.find(start) != tail.npos;
}

// A write at an offset can simply be made again. So can one at the end of the file, unless its bytes are
// there: no file system shows whose they are.
void reopen_after_death(FileSystem& files, const Job& job, const FileRecord& record, UnansweredWrites writes,
                        FileCallback<Inheritance> done) {
  if (record.error != 0) return done(tl::unexpected(record.error == EBUSY ? damaged_file : lost_stream));
  const FilePlace place = record.place;
  const int access = place.flags & O_ACCMODE;
  // Real programs' unseen writes to a log leave the offset at its end. Nothing tells where other calls left
  // it, unless it was watched.
  const bool is_log = access == O_WRONLY && ((place.flags & O_APPEND) != 0 || place.offset >= place.size);
  if (record.is_lent && !is_log && !record.is_watched) return done(tl::unexpected(lost_stream));
  const bool appends = record.is_lent || (place.flags & O_APPEND) != 0;

  open_at(files, job, place, [=, &files, writes = std::move(writes)](const OrErrno<Reopened>& reopened) {
    if (!reopened) return done(tl::unexpected(lost_stream));
    if (access != O_RDONLY && reopened->size < place.size) return done(tl::unexpected(damaged_file));
    // Others may have seen what a real program wrote after the record was made, and we would write over it.
    const bool has_changed = reopened->size != place.size || reopened->modified_ns != place.modified_ns;
    if (record.is_lent && access == O_RDWR && has_changed) return done(tl::unexpected(lost_stream));
    const std::shared_ptr<File> file = reopened->file;
    const bool has_grown = appends && reopened->size > place.size;
    if (has_grown && is_log) file->seek(0, SEEK_END, [](const auto&) {});
    if (!has_grown || writes.empty()) return done(Inheritance{file});
    read_between(files, job, place, place.size, reopened->size, [=](const OrErrno<std::string>& tail) {
      if (!tail) return done(tl::unexpected(damaged_file));
      Answers answers;
      for (const auto& [name, data] : writes) {
        if (!may_have_been_appended(*tail, data)) continue;
        RARE("streams: a dead home's last write cannot be told from another writer's");
        answers[name] = {.error = lost_answer};
      }
      if (!answers.empty()) file->seek(0, SEEK_END, [](const auto&) {});
      done(Inheritance{file, std::move(answers)});
    });
  });
}

}  // namespace vproc::streams
