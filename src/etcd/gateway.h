// The JSON that etcd's HTTP gateway speaks. Keys and values travel in base64.
#pragma once

#include "membership/store.h"

namespace vproc::etcd {

struct Request {
  std::string path;
  std::string body;
};

// `root` is put before every key, and taken off again in answers.
Request range_request(const std::string& root, const Store::Range& range);
Request transaction_request(const std::string& root, const Store::Transaction& transaction);

// Empty if the body is not such an answer.
std::optional<Store::Page> parse_range(const std::string& root, const std::string& body);
std::optional<bool> parse_transaction(const std::string& body);

}  // namespace vproc::etcd
