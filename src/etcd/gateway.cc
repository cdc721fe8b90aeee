#include "etcd/gateway.h"

#include <boost/beast/core/detail/base64.hpp>
#include <nlohmann/json.hpp>

namespace vproc::etcd {
namespace {

using nlohmann::json;
namespace base64 = boost::beast::detail::base64;

std::string to_base64(const std::string& bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(base64::decoded_size(text.size()) + 2, '\0');  // Unpadded text decodes to more.
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return bytes;
}

json comparison(const std::string& key, const std::optional<std::string>& value) {
  if (!value) return {{"key", key}, {"target", "CREATE"}, {"create_revision", "0"}};
  return {{"key", key}, {"target", "VALUE"}, {"value", to_base64(*value)}};
}

json operation(const std::string& key, const std::optional<std::string>& value) {
  if (!value) return {{"request_delete_range", {{"key", key}}}};
  return {{"request_put", {{"key", key}, {"value", to_base64(*value)}}}};
}

// Every answer has a header. Other fields are left out when they are false or empty.
template <class Extract>
auto parse_answer(const std::string& body, Extract extract) -> std::optional<decltype(extract(json{}))> {
  try {
    const json answer = json::parse(body);
    if (answer.contains("header")) return extract(answer);
    return std::nullopt;
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

Request range_request(const std::string& root, const Store::Range& range) {
  const std::string first = range.from ? range.from->after + '\0' : range.prefix;
  json request = {{"key", to_base64(root + first)},
                  {"range_end", to_base64(root + range.prefix + '\xff')},
                  {"limit", range.limit}};
  // The past needs no word from the leader: a member that has not reached it refuses.
  if (range.from) request.update({{"revision", range.from->moment}, {"serializable", true}});
  return {"/v3/kv/range", request.dump()};
}

Request transaction_request(const std::string& root, const Store::Transaction& transaction) {
  json request = {{"compare", json::array()}, {"success", json::array()}};
  for (const auto& [key, value] : transaction.expected) {
    request["compare"].push_back(comparison(to_base64(root + key), value));
  }
  for (const auto& [key, value] : transaction.writes) {
    request["success"].push_back(operation(to_base64(root + key), value));
  }
  return {"/v3/kv/txn", request.dump()};
}

std::optional<Store::Page> parse_range(const std::string& root, const std::string& body) {
  return parse_answer(body, [&](const json& answer) {
    Store::Page page;
    if (!answer.contains("kvs")) return page;
    for (const json& pair : answer.at("kvs")) {
      const std::string key = from_base64(pair.value("key", ""));
      if (key.starts_with(root)) page.entries[key.substr(root.size())] = from_base64(pair.value("value", ""));
    }
    if (answer.value("more", false) && !page.entries.empty()) {
      const json revision = json::parse(answer.at("header").value("revision", ""));  // Digits, in a string.
      page.next = {page.entries.rbegin()->first, revision.get<std::uint64_t>()};
    }
    return page;
  });
}

std::optional<bool> parse_transaction(const std::string& body) {
  return parse_answer(body, [](const json& answer) { return answer.value("succeeded", false); });
}

}  // namespace vproc::etcd
