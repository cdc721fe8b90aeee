#include "net/own_farm.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <set>
#include <sstream>

#include "net/directory.h"

namespace vproc::net {
namespace {

// VP_FARM has the fingerprint, the daemons' user, and a checksum of each of these.
constexpr std::array passed_on{"VP_CLUSTER", "VP_NODE", "VP_TICKET"};

std::uint32_t checksum_of(std::string_view value) {
  boost::crc_32_type sum;
  sum.process_bytes(value.data(), value.size());
  return sum.checksum();
}

std::string own_value_of(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr ? value : "";
}

std::string start_of_addresses(const Farm& farm) { return fmt::format("farm/{}/", farm.fingerprint); }

}  // namespace

std::string Farm::address_of(NodeId node) const {
  return start_of_addresses(*this) + std::to_string(number_of(node));
}

std::vector<NodeId> Farm::nodes_here() const {
  const std::string start = start_of_addresses(*this);
  std::istringstream sockets(read_file("/proc/net/unix").value_or(""));
  std::set<NodeId> nodes;
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t at = line.find(start);
    if (at == line.npos) continue;
    if (const auto node = parse_node(line.substr(at + start.size()))) nodes.insert(*node);
  }
  return {nodes.begin(), nodes.end()};
}

void name_farm_in(std::vector<std::string>& jobs_environment, const Farm& farm) {
  std::erase_if(jobs_environment, [](const std::string& entry) { return entry.starts_with("VP_FARM="); });
  std::string name =
      fmt::format("VP_FARM={}:{}", farm.fingerprint, static_cast<std::uint32_t>(farm.daemons_user));
  for (const char* variable : passed_on) {
    const std::string start = fmt::format("{}=", variable);
    const auto entry =
        std::ranges::find_if(jobs_environment, [&](const auto& it) { return it.starts_with(start); });
    name +=
        fmt::format(":{}", checksum_of(entry == jobs_environment.end() ? "" : entry->substr(start.size())));
  }
  jobs_environment.insert(jobs_environment.begin(), std::move(name));
}

std::optional<Farm> farm_that_passed_on(std::string_view variable) {
  std::istringstream fields(own_value_of("VP_FARM"));
  std::uint64_t fingerprint = 0;
  std::uint32_t user = 0, checksum = 0;
  char colon = 0;
  fields >> fingerprint >> colon >> user;
  for (const char* name : passed_on) {
    if (fields >> colon >> checksum && name == variable && checksum == checksum_of(own_value_of(name)))
      return Farm{fingerprint, Uid{user}};
  }
  return std::nullopt;
}

}  // namespace vproc::net
