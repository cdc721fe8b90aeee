#include "annals/excerpt.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "annals/volume.h"
#include "os/fd.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

struct File {
  std::string path;
  bool is_exposed = false;
};

std::vector<File> files_of(const history::Shelfmark& book, std::uint32_t job, WallTime since,
                           bool with_needs) {
  std::vector<File> files;
  for (const auto& [began, volume] : Volume::list(book, job)) {
    if (!volume.was_written_since(since)) continue;
    const auto add = [&, is_exposed = volume.is_exposed](const fs::path& path) {
      if (is_there_and_trusted(path, book.writer))
        files.push_back({path.lexically_relative(book.folder), is_exposed});
    };
    add(volume.path_of_reckoning());  // First, so that a copy has all the attempts that it counts.
    for (const ViewNumber term : volume.terms) add(volume.path_of(term));
    if (with_needs) {
      const Volume needs = volume.of_needs();
      for (const ViewNumber term : needs.terms) add(needs.path_of(term));
    }
  }
  return files;
}

std::string list_files(const history::Shelfmark& book, const history::Excerpt& wanted) {
  if (!is_there_and_trusted(book.folder, book.writer)) {
    if (fs::exists(fs::path(book.folder).parent_path())) return {};  // It is made with its first job.
    throw std::runtime_error("neither this machine nor the node that was asked has " + book.folder);
  }
  std::vector<std::uint32_t> jobs = wanted.job != 0 ? std::vector{wanted.job} : Volume::jobs_in(book);
  std::ranges::sort(jobs);
  std::string list;
  for (auto job = std::ranges::upper_bound(jobs, wanted.offset);
       job != jobs.end() && list.size() < history::Excerpt::longest; ++job) {
    for (const File& file : files_of(book, *job, wanted.since, wanted.job != 0))
      list.append(file.path).append(file.is_exposed ? history::Excerpt::exposed_mark : "").append("\n");
  }
  return list;
}

}  // namespace

std::string read_excerpt(const history::Shelfmark& book, const history::Excerpt& wanted) {
  if (wanted.file.empty()) return list_files(book, wanted);
  if (!is_there_and_trusted(book.folder, book.writer) ||
      std::ranges::count(files_of(book, wanted.job, {}, true), wanted.file, &File::path) == 0)
    throw std::runtime_error("the history has no such file, or another coordinator has just taken it over");
  const fs::path path = fs::path(book.folder) / wanted.file;
  // It may have been replaced since, and the client is given only what anybody may read.
  const OrErrno<os::Fd> folder = Volume{book, wanted.job}.open_folder();
  if (!folder) throw std::runtime_error("cannot read " + path.native());
  const os::Fd file(
      ::openat(folder->get(), path.filename().c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat found {};
  if (::fstat(file.get(), &found) != 0 || (found.st_mode & S_IROTH) == 0)
    throw std::runtime_error("cannot read " + path.native());
  std::string text(history::Excerpt::longest, '\0');
  std::size_t size = 0;
  for (ssize_t count = 1; count != 0 && size < text.size(); size += count) {
    count = ::pread(file.get(), &text[size], text.size() - size, static_cast<off_t>(wanted.offset + size));
    if (count < 0) throw std::runtime_error("cannot read " + path.native());
  }
  text.resize(size);
  return text;
}

}  // namespace vproc::annals
