// etcd knows only certificates, so a farm's members and daemons share one that is its own authority.
#pragma once

#include <string>
#include <vector>

#include "net/system.h"

namespace vproc::cli {

struct Certificate {
  std::string certificate, key;  // PEM.
};

// `hosts` are the IP addresses at which it may serve.
net::Outcome<Certificate> make_certificate(std::vector<std::string> hosts);
// One for the same hosts as `certificate`, with a new key.
net::Outcome<Certificate> renew_certificate(const std::string& certificate);
// Whether it is a sound certificate that these functions did not make, such as one for the operator's own
// etcd.
bool is_foreign(const std::string& certificate);

}  // namespace vproc::cli
