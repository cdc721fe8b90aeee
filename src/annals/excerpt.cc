#include "annals/excerpt.h"

#include <algorithm>
#include <fstream>

#include "annals/volume.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> files_of(const history::Shelfmark& book, std::uint32_t job, WallTime since) {
  std::vector<std::string> files;
  const auto add = [&](const fs::path& path) {
    if (is_there_and_trusted(path, book.writer)) files.push_back(path.lexically_relative(book.folder));
  };
  for (const auto& [began, volume] : Volume::list(book, job)) {
    if (!volume.was_written_since(since)) continue;
    add(volume.path_of_reckoning());  // First, so that a copy has all the attempts that it counts.
    for (const ViewNumber term : volume.terms) add(volume.path_of(term));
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
    for (const std::string& file : files_of(book, *job, wanted.since)) list += file + '\n';
  }
  return list;
}

}  // namespace

std::string read_excerpt(const history::Shelfmark& book, const history::Excerpt& wanted) {
  if (wanted.file.empty()) return list_files(book, wanted);
  if (!is_there_and_trusted(book.folder, book.writer) ||
      std::ranges::count(files_of(book, wanted.job, {}), wanted.file) == 0)
    throw std::runtime_error("the history has no such file, or another coordinator has just taken it over");
  const fs::path path = fs::path(book.folder) / wanted.file;
  std::ifstream file(path);
  std::string text(history::Excerpt::longest, '\0');
  if (!file.seekg(static_cast<std::streamoff>(wanted.offset)) ||
      file.read(text.data(), std::ssize(text)).bad())
    throw std::runtime_error("cannot read " + path.native());
  text.resize(file.gcount());
  return text;
}

}  // namespace vproc::annals
