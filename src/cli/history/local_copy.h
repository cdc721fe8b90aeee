// A temporary copy of some of the history's files, fetched through a node, for a machine that lacks them.
#pragma once

#include <filesystem>

#include "client/client.h"
#include "history/book.h"

namespace vproc::cli {

class LocalCopy {
 public:
  LocalCopy();  // This and `fetch` throw std::runtime_error if the copy cannot be written.
  LocalCopy(const LocalCopy&) = delete;
  ~LocalCopy();

  client::Answer<void> fetch(client::Client& cluster, std::uint32_t job, WallTime since);
  history::Shelfmark book(const history::SealKey& public_key = {}) const;

 private:
  client::Answer<void> fetch_file(client::Client& cluster, history::Excerpt wanted) const;

  std::filesystem::path folder_;
  bool is_exposed_ = false;  // Some file was, where it came from.
};

}  // namespace vproc::cli
