#include "cli/named_files.h"

#include <sys/stat.h>

#include <filesystem>
#include <ranges>

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_words = 16;

void add_with_owners(NamedFiles& files, const fs::path& path) {
  if (files.paths.size() == NamedFiles::most) return;
  files.paths.push_back(path);
  fs::path step;
  for (const fs::path& name : path) {
    if (struct stat found{}; ::lstat((step /= name).c_str(), &found) == 0) files.owners.insert(found.st_uid);
  }
}

}  // namespace

NamedFiles files_named_by(const std::vector<std::string>& words) {
  NamedFiles files;
  for (const std::string& word : words | std::views::take(most_words)) {
    std::error_code error;
    if (!fs::is_regular_file(word, error)) continue;
    if (&word == &words.front()) files.program = word;
    add_with_owners(files, word);
    if (fs::is_symlink(word, error)) add_with_owners(files, fs::canonical(word, error));
  }
  return files;
}

}  // namespace vproc::cli
