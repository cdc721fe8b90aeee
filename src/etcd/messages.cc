#include "etcd/messages.h"

#include <protozero/pbf_builder.hpp>

#include "etcd/fields.h"

namespace vproc::etcd {
namespace {

using protozero::pbf_builder;

// The numbers of the fields, by message, as etcd's API defines them.
enum class RangeRequest : Tag { key = 1, range_end = 2, limit = 3, revision = 4, serializable = 7 };
enum class TxnRequest : Tag { compare = 1, success = 2 };
enum class Compare : Tag { target = 2, key = 3, create_revision = 5, value = 7 };
enum class RequestOp : Tag { put = 2, delete_range = 3 };
enum class WriteRequest : Tag { key = 1, value = 2 };  // PutRequest and DeleteRangeRequest.
enum class Response : Tag { header = 1 };              // Any of them.
enum class ResponseHeader : Tag { cluster_id = 1, member_id = 2, revision = 3, raft_term = 4 };
enum class RangeResponse : Tag { kvs = 2, more = 3 };
enum class KeyValue : Tag { key = 1, value = 5 };
enum class TxnResponse : Tag { succeeded = 2 };
enum class StatusResponse : Tag { leader = 4 };
enum class MemberAddRequest : Tag { peer_urls = 1, is_learner = 2 };
enum class MemberRequest : Tag { id = 1 };  // To remove it or promote it.
enum class MemberListResponse : Tag { members = 2 };
enum class Member : Tag { id = 1, peer_urls = 3, client_urls = 4, is_learner = 5 };

constexpr int compare_creation = 1, compare_value = 3;

void add_comparison(pbf_builder<TxnRequest>& request, const std::string& key,
                    const std::optional<std::string>& value) {
  pbf_builder<Compare> equality(request, TxnRequest::compare);
  equality.add_enum(Compare::target, value ? compare_value : compare_creation);
  equality.add_bytes(Compare::key, key);
  if (value) {
    equality.add_bytes(Compare::value, *value);
  } else {
    equality.add_int64(Compare::create_revision, 0);
  }
}

void add_write(pbf_builder<TxnRequest>& request, const std::string& key,
               const std::optional<std::string>& value) {
  pbf_builder<RequestOp> operation(request, TxnRequest::success);
  pbf_builder<WriteRequest> write(operation, value ? RequestOp::put : RequestOp::delete_range);
  write.add_bytes(WriteRequest::key, key);
  if (value) write.add_bytes(WriteRequest::value, *value);
}

std::string naming_member(std::uint64_t id) {
  std::string body;
  pbf_builder<MemberRequest>(body).add_uint64(MemberRequest::id, id);
  return body;
}

// `extract` is given the header, which every answer has.
template <class T, class Extract>
std::optional<T> parse_answer(std::string_view body, Extract extract) {
  try {
    const std::string_view header = bytes_in(body, Response::header);
    if (header.empty()) return std::nullopt;
    return extract(header);
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

}  // namespace

Request range_request(const std::string& root, const Store::Range& range) {
  std::string body;
  pbf_builder<RangeRequest> request(body);
  request.add_bytes(RangeRequest::key,
                    root + (range.from ? std::max(range.from->after + '\0', range.prefix) : range.prefix));
  request.add_bytes(RangeRequest::range_end, root + range.prefix + '\xff');
  request.add_uint64(RangeRequest::limit, range.limit);
  if (range.from) {  // The past needs no word from the leader: a member that has not reached it refuses.
    request.add_uint64(RangeRequest::revision, range.from->moment);
    request.add_bool(RangeRequest::serializable, true);
  }
  return {"/etcdserverpb.KV/Range", std::move(body)};
}

Request transaction_request(const std::string& root, const Store::Transaction& transaction) {
  std::string body;
  pbf_builder<TxnRequest> request(body);
  for (const auto& [key, value] : transaction.expected) add_comparison(request, root + key, value);
  for (const auto& [key, value] : transaction.writes) add_write(request, root + key, value);
  return {"/etcdserverpb.KV/Txn", std::move(body)};
}

Request barrier_request(const std::string& root) {
  std::string body;
  pbf_builder<WriteRequest>(body).add_bytes(WriteRequest::key, root + "never-written");
  return {"/etcdserverpb.KV/DeleteRange", std::move(body)};
}

Request status_request() { return {"/etcdserverpb.Maintenance/Status", ""}; }

Request member_list_request() { return {"/etcdserverpb.Cluster/MemberList", ""}; }

Request add_learner_request(const std::string& peer_url) {
  std::string body;
  pbf_builder<MemberAddRequest> request(body);
  request.add_string(MemberAddRequest::peer_urls, peer_url);
  request.add_bool(MemberAddRequest::is_learner, true);
  return {"/etcdserverpb.Cluster/MemberAdd", std::move(body)};
}

Request remove_member_request(std::uint64_t id) {
  return {"/etcdserverpb.Cluster/MemberRemove", naming_member(id)};
}

Request promote_member_request(std::uint64_t id) {
  return {"/etcdserverpb.Cluster/MemberPromote", naming_member(id)};
}

std::optional<Store::Page> parse_range(const std::string& root, std::string_view body) {
  return parse_answer<Store::Page>(body, [&](std::string_view header) {
    Store::Page page{.store_id = number_in(header, ResponseHeader::cluster_id)};
    for (const std::string_view pair : all_in(body, RangeResponse::kvs)) {
      const std::string_view key = bytes_in(pair, KeyValue::key);
      if (key.starts_with(root))
        page.entries.emplace(key.substr(root.size()), bytes_in(pair, KeyValue::value));
    }
    if (number_in(body, RangeResponse::more) != 0 && !page.entries.empty())
      page.next = {page.entries.rbegin()->first, number_in(header, ResponseHeader::revision)};
    return page;
  });
}

std::optional<std::uint64_t> parse_revision(std::string_view body) {
  return parse_answer<std::uint64_t>(
      body, [](std::string_view header) { return number_in(header, ResponseHeader::revision); });
}

std::optional<std::uint64_t> parse_cluster(std::string_view body) {
  return parse_answer<std::uint64_t>(
      body, [](std::string_view header) { return number_in(header, ResponseHeader::cluster_id); });
}

std::optional<Commit> parse_transaction(std::string_view body) {
  return parse_answer<Commit>(body, [&](std::string_view header) {
    return Commit{number_in(body, TxnResponse::succeeded) != 0, number_in(header, ResponseHeader::raft_term)};
  });
}

std::optional<std::vector<Seat>> parse_member_list(std::string_view body) {
  return parse_answer<std::vector<Seat>>(body, [&](std::string_view) {
    std::vector<Seat> seats;
    for (const std::string_view member : all_in(body, MemberListResponse::members)) {
      seats.push_back({.id = number_in(member, Member::id),
                       .peer_url = std::string(bytes_in(member, Member::peer_urls)),
                       .has_run = !bytes_in(member, Member::client_urls).empty(),
                       .is_learner = number_in(member, Member::is_learner) != 0});
    }
    return seats;
  });
}

std::optional<std::uint64_t> parse_leadership(std::string_view body) {
  return parse_answer<std::uint64_t>(body, [&](std::string_view header) {
    const bool leads =
        number_in(body, StatusResponse::leader) == number_in(header, ResponseHeader::member_id);
    return leads ? std::optional(number_in(header, ResponseHeader::raft_term)) : std::nullopt;
  });
}

std::optional<std::uint64_t> parse_leaders_term(std::string_view body) {
  return parse_answer<std::uint64_t>(body, [&](std::string_view header) {
    const bool has_leader = number_in(body, StatusResponse::leader) != 0;
    return has_leader ? std::optional(number_in(header, ResponseHeader::raft_term)) : std::nullopt;
  });
}

}  // namespace vproc::etcd
