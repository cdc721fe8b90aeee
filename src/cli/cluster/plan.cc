#include "cli/cluster/plan.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include <boost/asio/ip/host_name.hpp>
#include <boost/crc.hpp>
#include <map>
#include <numeric>
#include <set>

#include "cli/cluster/certificate.h"
#include "cli/cluster/mark.h"
#include "link/roster.h"
#include "net/credentials.h"
#include "vproc/tenancy.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;  // Its strings are also TOML's, and its documents YAML's.
using net::failure;
using Files = std::map<std::string, std::string>;

constexpr std::string_view no_work_setting = "takes_work = false\n";
constexpr std::string_view transient_setting = "transient = true\n";
constexpr std::uint16_t local_ports = 21000;  // Below the range from which the kernel picks.
static_assert(local_ports + max_node < 32768);

Outcome<> write_all(const Folder& folder, const Files& files) {
  for (const auto& [name, contents] : files) {
    if (auto written = net::write_file(folder.secret(name), contents, 0600); !written) return written;
  }
  return {};
}

// The last line of a local node's file, by which a later plan can tell whether the rest has been edited.
constexpr std::string_view stamp_label = "# Written by `vp cluster up`, with the checksum ";

std::string stamp_for(std::string_view config) {
  boost::crc_32_type sum;
  sum.process_bytes(config.data(), config.size());
  return fmt::format("{}{:08x}\n", stamp_label, sum.checksum());
}

bool is_edited(std::string_view config) {
  const std::size_t stamp = config.rfind(stamp_label);
  if (stamp != std::string_view::npos) return config.substr(stamp) != stamp_for(config.substr(0, stamp));
  return config.find("allow_") != std::string_view::npos;  // An earlier release wrote it.
}

// Stamps the nodes' files. One that the operator has edited is kept if the plan for it is the same as before.
Outcome<> respect_edits(const Folder& folder, std::uint16_t nodes, Files& files) {
  for (Server node{Server::Kind::node, 1}; node.number <= nodes; ++node.number)
    files[node.config_name()] += stamp_for(files[node.config_name()]);
  for (const Server old : folder.planned()) {
    if (!old.is_node()) continue;
    const fs::path path = folder.secret(old.config_name());
    const std::string config = net::read_file(path).value_or("");
    if (!is_edited(config)) continue;
    const auto next = files.find(old.config_name());
    if (next == files.end() ||
        config.find(next->second.substr(next->second.rfind(stamp_label))) == std::string::npos) {
      return failure(
          fmt::format("{} has been edited, and these options would undo that: give none, or remove the file",
                      path.native()));
    }
    next->second = config;
  }
  return {};
}

Server etcd_member(std::size_t index) { return {Server::Kind::etcd, static_cast<std::uint16_t>(index + 1)}; }

std::string node_config(Server node, std::string_view address, std::string_view more) {
  return fmt::format("node = {}\naddress = \"{}\"\ncredentials = \"credentials\"\nfolder = \"..\"\n{}",
                     node.number, address, more);
}

// Root is squashed by default where a node takes no work. But a machine with a working node is no
// workstation.
std::string work_setting(Server node, const std::vector<Server>& no_work, std::size_t nodes_each) {
  const auto is_beside = [&](Server other) {
    return (other.number - 1) / nodes_each == (node.number - 1) / nodes_each;
  };
  const bool is_workstation = std::cmp_equal(std::ranges::count_if(no_work, is_beside), nodes_each);
  return fmt::format("{}{}", no_work_setting, is_workstation ? "" : "root_squash = false\n");
}

std::string lease_setting(unsigned lease_ms) {
  return lease_ms == 0 ? "" : fmt::format("lease_ms = {}\n", lease_ms);
}

std::string settings_for(const PlaceOptions& places) {
  std::string lines;
  if (!places.scratch.empty()) lines += fmt::format("scratch = {}\n", Json(places.scratch).dump());
  if (!places.history.empty()) lines += fmt::format("history = {}\n", Json(places.history).dump());
  if (!places.local.empty()) lines += fmt::format("local_places = {}\n", Json(places.local).dump());
  if (!places.untied.empty()) lines += fmt::format("untied_names = {}\n", Json(places.untied).dump());
  if (!places.uncompared.empty()) lines += fmt::format("uncompared = {}\n", Json(places.uncompared).dump());
  if (!places.exact.empty()) lines += fmt::format("exact = {}\n", Json(places.exact).dump());
  if (!places.refreshable.empty())
    lines += fmt::format("refreshable = {}\n", Json(places.refreshable).dump());
  if (!places.unchanging.empty()) lines += fmt::format("unchanging = {}\n", Json(places.unchanging).dump());
  return lines;
}

std::string settings_for(const RoomOptions& room, Server node, std::size_t nodes_on_machine) {
  const std::size_t index = node.number - 1;
  std::string lines = fmt::format("nodes_on_machine = {}\n", nodes_on_machine);
  if (!room.cores.empty()) lines += fmt::format("cores = {}\n", room.cores[index % room.cores.size()]);
  if (!room.memory.empty())
    lines += fmt::format("memory = {}\n", Json(room.memory[index % room.memory.size()]).dump());
  if (!room.needs.empty()) lines += fmt::format("needs = {}\n", Json(room.needs).dump());
  if (!room.reconnects.empty()) lines += fmt::format("reconnects = {}\n", Json(room.reconnects).dump());
  return lines;
}

using OwnSettings = std::map<Server, std::string>;

// Each run of `sharers` nodes has devices with different numbers.
Outcome<> add_devices(OwnSettings& settings, const std::map<Server, Counts>& devices, std::uint16_t sharers) {
  std::map<int, Counts> numbered;
  for (const auto& [node, counts] : devices) {
    if (counts.size() > Capacity::most_kinds_of_device)
      return failure(fmt::format("a node may have {} kinds of device", Capacity::most_kinds_of_device));
    for (const auto& [kind, count] : counts) {
      std::uint32_t& next = numbered[(node.number - 1) / sharers][kind];
      std::vector<std::string> names;
      while (names.size() < count) names.push_back(std::to_string(next++));
      settings[node] += fmt::format("devices.{} = {}\n", kind, Json(names).dump());
    }
  }
  return {};
}

// The settings that --no-work, --transient, --tag and --devices give to the nodes that they name. Each
// machine has `nodes_each`. In a local cluster each node stands for a machine, and so has devices from 0.
Outcome<OwnSettings> own_settings(const std::string& no_work, const RoomOptions& room,
                                  const std::vector<std::string>& machines, std::uint16_t nodes_each,
                                  bool is_local) {
  const auto nodes_of = [&](std::string_view name) {
    const bool is_exact = std::ranges::count(machines, name) != 0;
    std::vector<std::uint16_t> numbers;
    for (std::size_t i = 0; i < machines.size(); ++i) {
      if (is_exact ? machines[i] != name : !is_name_of(machines[i], name)) continue;
      if (!numbers.empty()) return std::vector<std::uint16_t>();  // It may mean either.
      numbers.resize(nodes_each);
      std::iota(numbers.begin(), numbers.end(), static_cast<std::uint16_t>(i * nodes_each + 1));
    }
    return numbers;
  };
  const std::size_t count = machines.size() * nodes_each;
  const auto named_by = [&](std::string_view option,
                            const std::string& list) -> Outcome<std::vector<Server>> {
    auto servers = parse_servers({list}, nodes_of);
    if (!servers) return failure(fmt::format("{}: {}", option, servers.error()));
    for (const Server server : *servers) {
      if (!server.is_node() || server.number > count)
        return failure(
            fmt::format("{} names {}, which is not among the {} nodes", option, server.name(), count));
    }
    return servers;
  };

  OwnSettings settings;
  if (!no_work.empty()) {
    const auto nodes = named_by("--no-work", no_work);
    if (!nodes) return failure(nodes.error());
    if (nodes->size() == count) return failure("--no-work names every node, so no job could run");
    for (const Server node : *nodes) settings[node] = work_setting(node, *nodes, nodes_each);
  }
  if (!room.transient.empty()) {
    const auto nodes = named_by("--transient", room.transient);
    if (!nodes) return failure(nodes.error());
    for (const Server node : *nodes) settings[node] += transient_setting;
    if (settings.size() == count) return failure("--transient leaves no node that could run a script");
  }
  std::map<Server, std::set<std::string>> tags;
  for (const auto& [list, tag] : room.tags) {
    const auto nodes = named_by("--tag", list);
    if (!nodes) return failure(nodes.error());
    for (const Server node : *nodes) tags[node].insert(tag);
  }
  for (const auto& [node, own] : tags) {
    if (own.size() > Capacity::most_tags)
      return failure(fmt::format("a node may have {} tags", Capacity::most_tags));
    settings[node] += fmt::format("tags = {}\n", Json(own).dump());
  }
  std::map<Server, Counts> devices;
  for (const auto& [list, kind, each] : room.devices) {
    const auto nodes = named_by("--devices", list);
    if (!nodes) return failure(nodes.error());
    for (const Server node : *nodes) devices[node][kind] = each;
  }
  return add_devices(settings, devices, is_local ? 1 : nodes_each).map([&] { return settings; });
}

Json etcd_config(std::size_t index, const std::string& client_url, const std::vector<std::string>& peer_urls,
                 const std::string& token) {
  std::vector<std::string> members;
  for (const std::string& url : peer_urls) members.push_back(etcd_member(members.size()).name() + "=" + url);
  return {{"name", etcd_member(index).name()},
          {"data-dir", etcd_member(index).name() + ".data"},
          {"listen-client-urls", client_url},
          {"advertise-client-urls", client_url},
          {"listen-peer-urls", peer_urls[index]},
          {"initial-advertise-peer-urls", peer_urls[index]},
          {"initial-cluster", fmt::to_string(fmt::join(members, ","))},
          {"initial-cluster-token", token},
          {"pre-vote", true},  // A member that was cut off does not unseat the leader on its return.
          // The guard checks that both others are well. etcd's own check would hold it up for 5 s.
          {"strict-reconfig-check", false},
          {"auto-compaction-mode", "revision"},
          {"auto-compaction-retention", "1000"},
          {"snapshot-count", 5000},
          {"logger", "zap"},
          {"log-level", "warn"}};
}

std::string new_token() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}-0", random(), random());
}

void add_founder(Files& files, std::size_t index, const Json& config) {
  files[etcd_member(index).config_name()] = config.dump(2);
  files[config["data-dir"].get<std::string>().append(guard::Member::order_suffix)] = "";
}

// Each cluster has a loopback address of its own, so that two never want the same port.
Outcome<std::string> choose_host(const Folder& folder) {
  if (auto chosen = net::read_file(folder.secret("host"))) return chosen;
  std::random_device random;
  for (int attempt = 0; attempt < 8; ++attempt) {
    auto host = fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
    if (net::bind_udp(*net::Address::parse(fmt::format("{}:{}", host, local_ports + 1)))) return host;
  }
  return net::system_failure(fmt::format("cannot use port {} on a loopback address", local_ports + 1));
}

bool is_loopback(const std::string& host) { return host.starts_with("127.") || host == "[::1]"; }

Outcome<std::vector<std::string>> hosts_of(const std::vector<std::string>& machines) {
  std::vector<std::string> hosts;
  for (const std::string& machine : machines) {
    const auto address = net::Address::resolve(machine + ":1");
    if (!address) return failure(address.error());
    const std::string host = address->text().substr(0, address->text().rfind(':'));
    if (std::ranges::count(hosts, host) != 0) return failure(fmt::format("{} is named twice", host));
    hosts.push_back(host);
  }
  // Debian's /etc/hosts gives a machine's own name the address 127.0.1.1.
  const auto own = std::ranges::find_if(hosts, is_loopback);
  if (own != hosts.end() && !std::ranges::all_of(hosts, is_loopback)) {
    return failure(
        fmt::format("{} means {} here, which other machines cannot call: give its IP address instead",
                    machines[own - hosts.begin()], *own));
  }
  return hosts;
}

std::vector<std::string> etcd_urls(const std::vector<std::string>& hosts, int port) {
  const std::size_t members = hosts.size() < Server::etcd_members ? 1 : Server::etcd_members;
  std::vector<std::string> urls;
  while (urls.size() < members) urls.push_back(fmt::format("https://{}:{}", hosts[urls.size()], port));
  return urls;
}

// What the files of a farm's machines and of its joiners have alike.
std::string farm_settings(const FarmPlan& plan, const std::vector<std::string>& hosts,
                          const std::string& folders) {
  const bool is_alone = hosts.size() == 1 && plan.joiner.empty();
  return fmt::format(
      "{}{}{}{}\n[etcd]\nendpoints = {}\nca = \"etcd.crt\"\ncertificate = \"etcd.crt\"\nkey = \"etcd.key\"\n",
      is_alone ? "single_machine = true\n" : "", settings_for(plan.places), lease_setting(plan.lease_ms),
      folders, Json(etcd_urls(hosts, plan.first_port)).dump());
}

// A planned machine may first start after joiners have, so they keep clear of its numbers.
Files joiner_files(const FarmPlan& plan, OwnSettings own, const std::string& shared_settings) {
  const Server first{Server::Kind::node,
                     static_cast<std::uint16_t>(plan.machines.size() * plan.nodes_each + 1)};
  std::string config = fmt::format(
      "node = \"auto\"\nlowest_node = {}\nport = {}\ncredentials = \"credentials\"\nfolder = \"..\"\n{}",
      first.number, plan.first_port + 2, own[first]);
  if (plan.leave_after_idle != 0) config += fmt::format("leave_after_idle = {}\n", plan.leave_after_idle);
  return {{Server{Server::Kind::node, 1}.config_name(),
           config + settings_for(plan.room, first, 1) + shared_settings}};
}

Files machine_files(const FarmPlan& plan, OwnSettings own, const std::vector<std::string>& hosts,
                    const std::string& shared_settings, std::size_t index, const std::string& token) {
  const auto client_urls = etcd_urls(hosts, plan.first_port);
  Files files;
  if (index < client_urls.size()) {
    Json config = etcd_config(index, client_urls[index], etcd_urls(hosts, plan.first_port + 1), token);
    config["client-transport-security"] =
        config["peer-transport-security"] = {{"cert-file", "etcd.crt"},
                                             {"key-file", "etcd.key"},
                                             {"trusted-ca-file", "etcd.crt"},
                                             {"client-cert-auth", true}};
    add_founder(files, index, config);
  }
  const auto rest = fmt::format("machine = {}\n{}", Json(plan.machines[index]).dump(), shared_settings);
  for (std::size_t i = 0; i < plan.nodes_each; ++i) {
    const Server node{Server::Kind::node, static_cast<std::uint16_t>(index * plan.nodes_each + i + 1)};
    files[node.config_name()] =
        node_config(node, fmt::format("{}:{}", hosts[index], plan.first_port + 2 + i),
                    own[node] + settings_for(plan.room, node, plan.nodes_each) + rest);
  }
  return files;
}

}  // namespace

bool takes_work(const Folder& folder, Server node) {
  const std::string config = net::read_file(folder.secret(node.config_name())).value_or("");
  return config.find(fmt::format("\n{}", no_work_setting)) == std::string::npos;
}

Outcome<> write_plan(const Folder& folder, const LocalPlan& plan) {
  auto own =
      own_settings(plan.no_work, plan.room, {boost::asio::ip::host_name()}, plan.nodes, /*is_local=*/true);
  if (!own) return failure(own.error());
  const auto host = choose_host(folder);
  if (!host) return failure(host.error());
  std::error_code ignored;
  if (!exists(folder.secret("credentials"), ignored)) {
    if (auto made = net::Credentials::create(folder.secret("credentials")); !made) return made;
  }

  Files files{{"host", *host}};
  std::vector<std::string> endpoints;
  std::vector<std::string> peer_urls;
  for (std::size_t i = 0; i < Server::etcd_members; ++i) {
    endpoints.push_back("unix:" + etcd_member(i).socket_name());
    peer_urls.push_back(fmt::format("unix://{}:2380", etcd_member(i).name()));
  }
  // A store that has been founded keeps its files, which name its cluster.
  const std::string token = new_token();
  const bool is_new = std::ranges::none_of(folder.planned(), &Server::is_node);
  for (std::size_t i = 0; is_new && i < Server::etcd_members; ++i)
    add_founder(files, i, etcd_config(i, "unix://" + etcd_member(i).socket_name(), peer_urls, token));

  const auto rest = fmt::format("transport = \"{}\"\nfaults = \"faults\"\n\n[etcd]\nendpoints = {}\n",
                                plan.transport, Json(endpoints).dump());
  for (Server node{Server::Kind::node, 1}; node.number <= plan.nodes; ++node.number)
    files[node.config_name()] =
        node_config(node, fmt::format("{}:{}", *host, local_ports + node.number),
                    (*own)[node] + settings_for(plan.places) + lease_setting(plan.lease_ms) +
                        settings_for(plan.room, node, plan.nodes) + rest);
  if (auto respected = respect_edits(folder, plan.nodes, files); !respected) return respected;
  // Nothing is removed until all is written, since a folder with no plan is taken for a new cluster's.
  if (auto written = write_all(folder, files); !written) return written;
  for (const Server old : folder.planned()) {
    if (old.is_node() && !files.contains(old.config_name()))
      fs::remove(folder.secret(old.config_name()), ignored);
  }
  return {};
}

Outcome<> write_plan(const fs::path& parent, const FarmPlan& plan) {
  const bool has_joiner = !plan.joiner.empty();
  if (plan.machines.size() * plan.nodes_each + (has_joiner ? 1 : 0) > max_node)
    return failure(fmt::format("a cluster can have {} nodes at most", max_node));
  if (const std::size_t ports = 2 + plan.nodes_each; plan.first_port + ports > 1 << 16)
    return failure(
        fmt::format("each machine needs {} ports, so --port can be {} at most", ports, (1 << 16) - ports));
  std::vector<std::string> names = plan.machines;
  if (has_joiner) names.emplace_back("joiner");
  const auto own = own_settings(plan.no_work, plan.room, names, plan.nodes_each, /*is_local=*/false);
  if (!own) return failure(own.error());
  const Files joiners_own = has_joiner ? joiner_files(plan, *own, "") : Files();
  if (plan.leave_after_idle != 0 && joiners_own.begin()->second.find(transient_setting) == std::string::npos)
    return failure("--leave-after-idle needs --transient joiner");
  for (const fs::path& folder : {parent, plan.joiner}) {
    if (std::error_code ignored; exists(folder, ignored) && !is_empty(folder, ignored))
      return failure(fmt::format("{} is not empty", folder.native()));
  }
  const auto is_joiners = [&](const std::string& machine) {
    return weakly_canonical(absolute(parent / machine / ".")) ==
           weakly_canonical(absolute(plan.joiner / "."));
  };
  if (has_joiner && std::ranges::any_of(plan.machines, is_joiners))
    return failure(fmt::format("{} is a planned machine's folder", plan.joiner.native()));
  const auto hosts = hosts_of(plan.machines);
  if (!hosts) return failure(hosts.error());
  const auto certificate =
      make_certificate({hosts->begin(), hosts->begin() + std::ssize(etcd_urls(*hosts, 0))});
  if (!certificate) return failure(certificate.error());

  const auto marked = is_loopback(hosts->front())
                          ? FolderSettings()
                          : mark_visible_folders(plan.places, /*is_one_machine=*/names.size() == 1);
  if (!marked) return failure(marked.error());
  std::string folders;
  for (const auto& [key, value] : *marked)
    folders += fmt::format("shared.{} = {}\n", Json(key).dump(), Json(value).dump());

  const std::string settings = farm_settings(plan, *hosts, folders);
  const std::string token = new_token();
  Files shared{{"etcd.crt", certificate->certificate}, {"etcd.key", certificate->key}};
  for (std::size_t index = 0; index < hosts->size(); ++index) {
    const auto folder = Folder::create(parent / plan.machines[index]);
    if (!folder) return failure(folder.error());
    if (index == 0) {
      const auto path = folder->secret("credentials");
      const auto secret = net::Credentials::create(path).and_then([&] { return net::read_file(path); });
      if (!secret) return failure(secret.error());
      shared["credentials"] = *secret;
    }
    Files files = machine_files(plan, *own, *hosts, settings, index, token);
    files.insert(shared.begin(), shared.end());
    if (auto written = write_all(*folder, files); !written) return written;
  }
  if (!has_joiner) return {};
  shared.merge(joiner_files(plan, *own, settings));
  return Folder::create(plan.joiner).and_then([&](const Folder& folder) {
    return write_all(folder, shared);
  });
}

}  // namespace vproc::cli
