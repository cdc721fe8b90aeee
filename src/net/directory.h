// A cluster's folder on this machine, where clients find its nodes. Each daemon writes its address to
// nodes/N, and a client trusts whoever listens there only if that is the user who owns the file.
#pragma once

#include <vector>

#include "net/own_farm.h"
#include "net/socket.h"

namespace vproc::net {

inline constexpr std::string_view system_folder = "/run/vproc";

// VP_CLUSTER, or else this user's own default.
std::filesystem::path own_cluster_folder();

class Directory {
 public:
  // VP_CLUSTER; or else the user's own cluster, if there is one; or else the machine's.
  // Inside a job that has not set VP_CLUSTER itself: this machine's nodes of the job's cluster.
  static Directory for_client();
  explicit Directory(std::filesystem::path folder) : folder_(std::move(folder)) {}

  struct Entry {
    std::string address;
    Uid owner;
  };
  const std::filesystem::path& folder() const { return folder_; }
  std::vector<NodeId> nodes() const;
  std::optional<Entry> find(NodeId node) const;
  // A file, in the folders that `vp cluster plan` has laid out.
  std::filesystem::path farms_mark() const { return folder_ / "farm"; }
  bool is_part_of_farm() const;
  void disregard() { is_disregarded_ = true; }  // From now on it has no nodes.

  Outcome<> announce(NodeId node, std::string_view address) const;
  void withdraw(NodeId node) const;

 private:
  std::filesystem::path path_of(NodeId node) const;

  std::filesystem::path folder_;
  std::optional<Farm> jobs_farm_;  // It stands in for the folder, which may be another machine's.
  bool is_disregarded_ = false;
};

std::optional<NodeId> parse_node(std::string_view text);

}  // namespace vproc::net
