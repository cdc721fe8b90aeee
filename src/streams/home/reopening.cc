#include "streams/home/reopening.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>

#include "base/invariant.h"

namespace vproc::streams {
namespace {

constexpr std::uint64_t longest_tail = 64 << 20;
constexpr std::uint64_t history = 1 << 20;  // How far back we look for what other writers tend to write.

struct Reopened {
  std::shared_ptr<File> file;
  std::uint64_t size = 0;
};

// The inode tells whether the path means the same file here as it did there.
void open_at(FileSystem& files, const Job& job, const FilePlace& place, FileCallback<Reopened> done) {
  const int flags = place.flags & ~(O_CREAT | O_EXCL | O_TRUNC);
  files.open(job, place.path, flags, 0, [=](OrErrno<std::shared_ptr<File>> file) {
    if (!file) return done(tl::unexpected(file.error()));
    (*file)->seek(static_cast<std::int64_t>(place.offset), SEEK_SET, [](const auto&) {});
    (*file)->locate([=](const OrErrno<FilePlace>& found) {
      if (!found || found->inode != place.inode || found->offset != place.offset)
        return done(tl::unexpected(ESTALE));
      done(Reopened{*file, found->size});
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

// The longest write that is at the front of `tail`, or failing that one that `tail` is the start of.
UnansweredWrites::iterator write_at_front(std::string_view tail, UnansweredWrites& writes) {
  auto whole = writes.end(), cut = writes.end();
  for (auto write = writes.begin(); write != writes.end(); ++write) {
    const std::string& data = write->second;
    if (data.empty()) continue;
    if (tail.starts_with(data) && (whole == writes.end() || data.size() > whole->second.size()))
      whole = write;
    if (data.starts_with(tail)) cut = write;
  }
  return whole != writes.end() ? whole : cut;
}

std::size_t occurrences(std::string_view text, std::string_view part) {
  std::size_t count = 0;
  for (auto at = text.find(part); at != text.npos; at = text.find(part, at + part.size())) ++count;
  return count;
}

Answers judge_appends(const FileRecord& record, std::string_view before, std::string_view tail,
                      const UnansweredWrites& writes) {
  Answers answers = find_appended(tail, writes);
  std::size_t found = 0;
  for (const auto& [name, answer] : answers) found += answer.count;
  if (record.is_lent || record.has_other_writers || found < tail.size())
    doubt_appended(before, tail, writes, answers);
  return answers;
}

}  // namespace

void doubt_appended(std::string_view before, std::string_view tail, const UnansweredWrites& writes,
                    Answers& answers) {
  std::map<std::string_view, std::size_t> found;
  for (const auto& [name, answer] : answers) ++found[writes.at(name)];
  for (const auto& [name, data] : writes) {
    const std::size_t in_tail = data.empty() ? 0 : occurrences(tail, data);
    if (in_tail == 0 || (in_tail == found[data] && before.find(data) == before.npos)) continue;
    RARE("streams: a dead home's last write cannot be told from another writer's");
    answers[name] = {.error = lost_answer};
  }
}

void reopen(FileSystem& files, const Job& job, const FilePlace& place,
            FileCallback<std::shared_ptr<File>> done) {
  open_at(files, job, place, [done = std::move(done)](const OrErrno<Reopened>& reopened) {
    done(reopened.map([](const Reopened& value) { return value.file; }));
  });
}

Answers find_appended(std::string_view tail, UnansweredWrites writes) {
  Answers answers;
  while (!tail.empty() && !writes.empty()) {
    const auto write = write_at_front(tail, writes);
    if (write == writes.end()) {
      tail.remove_prefix(std::min(tail.find('\n'), tail.size() - 1) + 1);
      continue;
    }
    RARE("streams: a dead home's last write is found in the file");
    const std::size_t count = std::min(write->second.size(), tail.size());
    answers[write->first] = {.count = count, .is_presumed = true};
    tail.remove_prefix(count);
    writes.erase(write);
  }
  return answers;
}

// A write at an offset can simply be made again. One at the end of the file must be looked for.
void reopen_after_death(FileSystem& files, const Job& job, const FileRecord& record, UnansweredWrites writes,
                        FileCallback<Inheritance> done) {
  if (record.error != 0) return done(tl::unexpected(record.error == EBUSY ? damaged_file : lost_stream));
  const FilePlace place = record.place;
  const int access = place.flags & O_ACCMODE;
  // Real programs' unseen writes to a log leave the offset at its end. Nothing tells where other calls left
  // it.
  const bool is_log = access == O_WRONLY && ((place.flags & O_APPEND) != 0 || place.offset >= place.size);
  if (record.is_lent && !is_log) return done(tl::unexpected(lost_stream));
  const bool appends = record.is_lent || (place.flags & O_APPEND) != 0;

  open_at(files, job, place, [=, &files, writes = std::move(writes)](const OrErrno<Reopened>& reopened) {
    if (!reopened) return done(tl::unexpected(lost_stream));
    if (access != O_RDONLY && reopened->size < place.size) return done(tl::unexpected(damaged_file));
    const std::shared_ptr<File> file = reopened->file;
    const bool has_grown = appends && reopened->size > place.size;
    if (has_grown && is_log) file->seek(0, SEEK_END, [](const auto&) {});
    if (!has_grown || writes.empty()) return done(Inheritance{file});
    const std::uint64_t before = std::min(place.size, history);
    read_between(
        files, job, place, place.size - before, reopened->size, [=](const OrErrno<std::string>& read) {
          if (!read) return done(tl::unexpected(damaged_file));
          const std::string_view text = *read;
          Answers answers = judge_appends(record, text.substr(0, before), text.substr(before), writes);
          if (!answers.empty()) file->seek(0, SEEK_END, [](const auto&) {});
          done(Inheritance{file, std::move(answers)});
        });
  });
}

}  // namespace vproc::streams
