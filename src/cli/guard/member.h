// One etcd member, as its configuration file and its data folder describe it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "etcd/connection.h"
#include "etcd/wal.h"
#include "net/credentials.h"

namespace vproc::guard {

using net::Outcome;

struct Member {
  // Also enters the file's folder, which has the credentials. The paths in it start from there, and a
  // socket's must be short.
  static Outcome<Member> load(const std::filesystem::path& config);

  std::filesystem::path config;
  std::filesystem::path data;
  std::string name;
  std::string peer_url;
  std::string initial_cluster;
  std::string token;                   // etcd makes the IDs of a new cluster from it.
  std::uint64_t restored_cluster = 0;  // The ID that the last restore made, if there was one.
  std::vector<std::string> others;     // Their peer URLs: two, or none.
  std::uint64_t cluster = 0;           // The credentials' fingerprint.
  std::vector<net::Key> keys;          // It signs what it tells the others with the first, and accepts any.

  // From when its data is given up until it has a vote again, under a new ID. For that long its folder holds
  // the configuration with which it joins.
  std::filesystem::path joining_config() const { return data / "joining.json"; }
  bool is_joining() const;
  Outcome<> check_has_others() const;  // From which to get its data back.
  Outcome<> begin_joining() const;
  void end_joining() const;
  Outcome<> remove_data() const;

  // An empty file, from `vp cluster plan` or `found`, that lasts until the store has had a leader.
  static constexpr std::string_view order_suffix = ".founding";
  std::filesystem::path order_to_found() const { return data.native() + std::string(order_suffix); }
  bool has_order_to_found() const;
  bool is_founding(const etcd::LogEnd& log) const { return has_order_to_found() && log.is_unused(); }
  void drop_order_if_founded() const;
  bool is_foreign(const etcd::LogEnd& log) const {
    return restored_cluster != 0 && log.cluster != 0 && log.cluster != restored_cluster;
  }
  // Rewrites its file. `cluster_id` is 0 for one that is yet to be founded.
  Outcome<> name_cluster(const std::string& new_token, std::uint64_t cluster_id) const;

  // Whether it answers, with all that has been committed.
  bool has_caught_up() const;
};

// A member takes calls on the port below the one for its peers.
std::string client_url_beside(const std::string& peer_url);
std::shared_ptr<boost::asio::ssl::context> load_members_credentials();  // Only a farm has them.
// The answer of the member with that peer URL, unless it refuses or takes seconds.
std::optional<std::string> call(const std::string& peer_url, const etcd::Request& request);

}  // namespace vproc::guard
