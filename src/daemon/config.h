// A daemon's configuration file. docs/running.md lists the settings.
#pragma once

#include <spdlog/common.h>

#include <filesystem>
#include <string>

#include "daemon/admission.h"
#include "daemon/user_limits.h"
#include "etcd/etcd_store.h"
#include "membership/types.h"
#include "net/directory.h"
#include "net/socket.h"
#include "room/need.h"
#include "ties/places.h"

namespace vproc {

struct Config {
  std::filesystem::path file;  // That it was read from.
  NodeId node{};
  net::Address address;
  std::string machine;      // Nodes that give the same name talk by Unix socket,
  bool always_tls = false;  // unless this is set.
  std::filesystem::path credentials;
  std::filesystem::path folder = net::system_folder;
  std::filesystem::path faults;  // Empty except in a local cluster.
  spdlog::level::level_enum log_level = spdlog::level::info;
  bool logs_json = false;
  Duration stop_timeout = 30s;  // For processes to move away after SIGTERM.
  // For needs' memory limits, or empty. As read it is the operator's subtree, and once prepared this node's
  // part.
  std::filesystem::path cgroup;
  Duration client_timeout = 110s;  // Of silence from a client's machine, before its job is hung up.
  Duration lease = MembershipTiming().lease;
  bool takes_work = true;
  Capacity capacity;
  ProgramNeeds needs;          // For the jobs that are started through this node.
  std::string folder_of_need;  // No setting: the daemon finds it.
  AccessRules access;
  UserLimits user_limits;
  ties::Places places;
  bool heeds_ties = false;  // Whether other nodes may have other local places.
  EtcdOptions etcd;
};

// An error begins with the file's name and the line. Relative paths start from the file's folder.
net::Outcome<Config> parse_config(std::string_view text, const std::filesystem::path& path);

}  // namespace vproc
