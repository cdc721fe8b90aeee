#include "net/directory.h"

#include <dirent.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/numbers.h"

namespace vproc::net {
namespace {

const char* named_folder() {
  const char* named = std::getenv("VP_CLUSTER");
  return named != nullptr && *named != '\0' ? named : nullptr;
}

}  // namespace

std::filesystem::path own_cluster_folder() {
  return named_folder() != nullptr ? named_folder() : fmt::format("/tmp/vproc-{}", ::geteuid());
}

Directory Directory::for_client() {
  const auto own = own_cluster_folder();
  // Anyone can make a folder in /tmp, and must not thereby be handed this user's jobs.
  struct stat status {};
  const bool is_ours = ::lstat(own.c_str(), &status) == 0 && status.st_uid == ::geteuid();
  Directory directory(named_folder() != nullptr || is_ours ? own : system_folder);
  directory.jobs_farm_ = farm_that_passed_on("VP_CLUSTER");
  return directory;
}

std::optional<NodeId> parse_node(std::string_view text) {
  const NodeId node{parse_number<std::uint16_t>(text).value_or(0)};
  return is_valid(node) ? std::optional(node) : std::nullopt;
}

std::vector<NodeId> Directory::nodes() const {
  if (is_disregarded_) return {};
  if (jobs_farm_) return jobs_farm_->nodes_here();
  std::vector<NodeId> nodes;
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(::opendir((folder_ / "nodes").c_str()), ::closedir);
  while (const dirent* entry = listing ? ::readdir(listing.get()) : nullptr) {
    if (const auto node = parse_node(entry->d_name)) nodes.push_back(*node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool Directory::is_part_of_farm() const { return ::access(farms_mark().c_str(), F_OK) == 0; }

std::filesystem::path Directory::path_of(NodeId node) const {
  return folder_ / "nodes" / std::to_string(number_of(node));
}

std::optional<Directory::Entry> Directory::find(NodeId node) const {
  if (is_disregarded_) return std::nullopt;
  if (jobs_farm_) {
    if (!std::ranges::binary_search(nodes(), node)) return std::nullopt;
    return Entry{jobs_farm_->address_of(node), jobs_farm_->daemons_user};
  }
  const auto path = path_of(node);
  const auto line = read_file(path);
  struct stat status {};
  if (!line || ::stat(path.c_str(), &status) != 0) return std::nullopt;
  return Entry{line->substr(0, line->find('\n')), Uid{status.st_uid}};
}

Outcome<> Directory::announce(NodeId node, std::string_view address) const {
  for (const auto& level : {folder_, folder_ / "nodes"}) {
    if (::mkdir(level.c_str(), 0755) == 0) ::chmod(level.c_str(), 0755);  // Whatever the umask.
  }
  return write_file(path_of(node), fmt::format("{}\n", address), 0644);
}

void Directory::withdraw(NodeId node) const { ::unlink(path_of(node).c_str()); }

}  // namespace vproc::net
