// One etcd member, as its configuration file and its data folder describe it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "etcd/connection.h"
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
  std::vector<std::string> others;  // Their peer URLs: two, or none.
  std::uint64_t cluster = 0;        // The credentials' fingerprint.
  std::vector<net::Key> keys;       // It signs what it tells the others with the first, and accepts any.

  // From when its data is given up until it has a vote again, under a new ID. For that long its folder holds
  // the configuration with which it joins.
  std::filesystem::path joining_config() const { return data / "joining.json"; }
  bool is_joining() const;
  Outcome<> check_has_others() const;  // From which to get its data back.
  Outcome<> begin_joining() const;
  void end_joining() const;
  Outcome<> remove_data() const;

  // Whether it answers, with all that has been committed.
  bool has_caught_up() const;
};

// A member takes calls on the port below the one for its peers.
std::string client_url_beside(const std::string& peer_url);
std::shared_ptr<boost::asio::ssl::context> load_members_credentials();  // Only a farm has them.
// The answer of the member with that peer URL, unless it refuses or takes seconds.
std::optional<std::string> call(const std::string& peer_url, const etcd::Request& request);

}  // namespace vproc::guard
