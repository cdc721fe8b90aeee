#include "cli/history/local_copy.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/numbers.h"
#include "client/history_requests.h"

namespace vproc::cli {

namespace fs = std::filesystem;
using history::Excerpt;

LocalCopy::LocalCopy() {
  std::string name = fs::temp_directory_path() / "vp-history-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr)
    throw std::system_error(errno, std::generic_category(), "cannot make " + name);
  folder_ = name;
}

LocalCopy::~LocalCopy() {
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

history::Shelfmark LocalCopy::book(const history::SealKey& public_key) const {
  return {folder_, Uid{::geteuid()}, public_key, is_exposed_};
}

client::Answer<void> LocalCopy::fetch(client::Client& cluster, std::uint32_t job, WallTime since) {
  for (std::uint32_t last = 0;;) {
    const auto list = cluster.call(client::ReadHistory{{job, since, "", last}});
    if (!list) return tl::unexpected(list.error());
    std::istringstream lines(*list);
    for (std::string file; std::getline(lines, file);) {
      if (file.ends_with(Excerpt::exposed_mark)) {
        is_exposed_ = true;
        file.resize(file.size() - Excerpt::exposed_mark.size());
      }
      last = parse_number<std::uint32_t>(fs::path(file).parent_path().native()).value_or(0);
      if (auto fetched = fetch_file(cluster, {.job = last, .file = file}); !fetched) return fetched;
    }
    if (list->size() < Excerpt::longest) return {};
  }
}

client::Answer<void> LocalCopy::fetch_file(client::Client& cluster, Excerpt wanted) const {
  const fs::path path = folder_ / std::to_string(wanted.job) / fs::path(wanted.file).filename();
  fs::create_directory(path.parent_path(), folder_);
  std::ofstream copy(path);
  fs::permissions(path, fs::perms::owner_read);
  for (bool has_more = true; has_more; wanted.offset += Excerpt::longest) {
    const auto piece = cluster.call(client::ReadHistory{wanted});
    if (!piece) return tl::unexpected(piece.error());
    if (!(copy << *piece << std::flush))
      throw std::system_error(errno, std::generic_category(), "cannot write " + path.native());
    has_more = piece->size() == Excerpt::longest;
  }
  return {};
}

}  // namespace vproc::cli
