// The few of etcd's protocol buffers that we use.
#pragma once

#include "etcd/grpc_session.h"
#include "membership/store.h"

namespace vproc::etcd {

// `root` is put before every key, and taken off again in answers.
Request range_request(const std::string& root, const Store::Range& range);
Request transaction_request(const std::string& root, const Store::Transaction& transaction);
// Changes nothing, but goes through the log as a write does. A store that is full takes it too.
Request barrier_request(const std::string& root);
Request status_request();
Request member_list_request();
Request add_learner_request(const std::string& peer_url);
Request remove_member_request(std::uint64_t id);
Request promote_member_request(std::uint64_t id);

struct Seat {
  std::uint64_t id = 0;
  std::string peer_url;
  bool has_run = false;
  bool is_learner = false;
};

struct Commit {
  bool made = false;
  std::uint64_t term = 0;  // Raft's, in which there is one leader at most.
};

// Empty if the body is not such an answer.
std::optional<Store::Page> parse_range(const std::string& root, std::string_view body);
std::optional<std::uint64_t> parse_revision(std::string_view body);
std::optional<Commit> parse_transaction(std::string_view body);
std::optional<std::vector<Seat>> parse_member_list(std::string_view body);
std::optional<std::uint64_t> parse_cluster(std::string_view body);  // The ID in any answer's header.
// The term in which the member that gave this status leads. Empty if it does not.
std::optional<std::uint64_t> parse_leadership(std::string_view body);
// The term of the leader that it knows. Empty if it knows none.
std::optional<std::uint64_t> parse_leaders_term(std::string_view body);

}  // namespace vproc::etcd
