// The Store on etcd 3.4 or later, through gRPC.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "base/timers.h"
#include "membership/store.h"

namespace boost::asio::ssl {
class context;
}

namespace vproc {

struct EtcdOptions {
  // "https://host:port", "http://host:port" or "unix:/path/of/socket", one for each member.
  std::vector<std::string> endpoints;
  // PEM files, for https: whom to trust, and our client certificate if etcd asks for one.
  std::string ca_file, certificate_file, key_file;
  std::string prefix = "/vproc/";         // Of all our keys, so that clusters can share an etcd.
  Duration timeout = 600ms;               // For one member to answer, before the next is tried as well.
  std::optional<std::size_t> own_member;  // Which of the endpoints is on this machine.
  // Wraps each answer, so that the daemon can set the time before it and finish its turn after it.
  std::function<void(const std::function<void()>& answer)> deliver;
  std::function<bool()> is_cut;  // While true, every call fails: for partitions made on purpose.
  std::function<void(std::string_view line)> log;  // Told when a member starts to fail, and why.
};

// Which of the endpoints is on a machine that goes by one of these names or addresses.
std::optional<std::size_t> find_etcd_member(const std::vector<std::string>& endpoints,
                                            const std::vector<std::string>& hosts);

// What is read from the options' PEM files. Null if no endpoint is https.
using EtcdKeys = std::shared_ptr<boost::asio::ssl::context>;
tl::expected<EtcdKeys, std::string> load_etcd_keys(const EtcdOptions& options);

class KeyedStore : public Store {
 public:
  // For the connections that are made from now on.
  virtual void use_keys(EtcdKeys keys) = 0;
};

// Connects on demand. Idle connections are closed, except a writer's to etcd's leader.
// The error is a sentence about a bad option.
tl::expected<std::unique_ptr<KeyedStore>, std::string> open_etcd_store(boost::asio::io_context& io,
                                                                       EtcdOptions options);

}  // namespace vproc
