#include "daemon/config.h"

#include "base/spans.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/asio/ip/host_name.hpp>
#include <boost/crc.hpp>
#include <set>

#include "daemon/auto_number.h"
#include "likeness/shared_folders.h"
#include "native/native_host.h"
#include "os/accounts.h"
#include "os/machine.h"
#include "room/devices.h"

namespace vproc {
namespace {

struct Complaint {
  std::string text;
  bool is_of_unknown_name = false;
};

// Reads one table's settings. Only the first complaint is kept.
class Section {
 public:
  Section(const toml::table& table, const std::filesystem::path& file, Complaint& complaint)
      : table_(table), file_(file), complaint_(complaint) {}

  void complain(std::string_view key, std::string_view what) {
    const toml::node* place = table_.contains(key) ? table_.get(key) : &table_;
    if (complaint_.text.empty())
      complaint_.text = fmt::format("{}:{}: '{}' {}", file_.native(), place->source().begin.line, key, what);
  }

  void miss_name(std::string_view key, std::string_view what) {
    if (complaint_.text.empty()) complaint_.is_of_unknown_name = true;
    complain(key, what);
  }

  // Call it first: a misspelt key explains a missing one.
  void expect(const std::set<std::string_view>& required, const std::set<std::string_view>& optional) {
    for (const auto& [key, value] : table_) {
      if (!required.contains(key.str()) && !optional.contains(key.str()))
        complain(key.str(), fmt::format("is not a setting here; those are {}, {}", fmt::join(required, ", "),
                                        fmt::join(optional, ", ")));
    }
    for (const std::string_view key : required) {
      if (!table_.contains(key)) complain(key, "is missing");
    }
  }

  std::optional<std::int64_t> integer(std::string_view key, std::int64_t least, std::int64_t most) {
    const auto value = table_[key].value_exact<std::int64_t>();
    if (value && *value >= least && *value <= most) return value;
    if (table_.contains(key)) complain(key, fmt::format("must be a whole number from {} to {}", least, most));
    return std::nullopt;
  }

  std::optional<bool> flag(std::string_view key) {
    const auto value = table_[key].value_exact<bool>();
    if (!value && table_.contains(key)) complain(key, "must be true or false");
    return value;
  }

  std::optional<std::string> text(std::string_view key) {
    auto value = table_[key].value_exact<std::string>();
    if (value && !value->empty()) return value;
    if (table_.contains(key)) complain(key, "must be text in quotes");
    return std::nullopt;
  }

  // The first is the default.
  std::string choice(std::string_view key, const std::vector<std::string>& choices) {
    std::string value = text(key).value_or(choices.front());
    if (std::ranges::count(choices, value) == 0)
      complain(key, fmt::format("must be one of {}", fmt::join(choices, ", ")));
    return value;
  }

  std::filesystem::path path(std::string_view key, const std::filesystem::path& otherwise = {}) {
    const auto value = text(key);
    return value ? file_.parent_path() / *value : otherwise;
  }

  std::vector<std::string> texts(std::string_view key, bool may_be_empty = false) {
    std::vector<std::string> values;
    if (const auto* array = table_[key].as_array();
        array != nullptr && array->is_homogeneous<std::string>()) {
      for (const toml::node& item : *array) values.push_back(item.ref<std::string>());
    }
    const auto* list = table_[key].as_array();
    const bool is_empty_list = list != nullptr && list->empty();
    if (values.empty() && !(is_empty_list && may_be_empty))
      complain(key, R"(must be a list such as ["a", "b"])");
    return values;
  }

  bool has(std::string_view key) const { return table_.contains(key); }
  bool has_text(std::string_view key) const { return table_[key].is_string(); }

  std::vector<std::string> keys() const {
    std::vector<std::string> all;
    for (const auto& [key, value] : table_) all.emplace_back(key.str());
    return all;
  }

  std::optional<Section> section(std::string_view key) {
    if (const auto* table = table_[key].as_table()) return Section(*table, file_, complaint_);
    complain(key, fmt::format("must be a section, headed [{}]", key));
    return std::nullopt;
  }

 private:
  const toml::table& table_;
  const std::filesystem::path& file_;
  Complaint& complaint_;
};

NodeId read_node(Section& top) {
  if (!top.has_text("node")) return static_cast<NodeId>(top.integer("node", 1, max_node).value_or(0));
  if (top.text("node") != "auto")
    top.complain("node", fmt::format(R"(must be a whole number from 1 to {}, or "auto")", max_node));
  return no_node;
}

std::uint16_t read_port(Section& top) {
  return static_cast<std::uint16_t>(top.integer("port", 1, 65535).value_or(usual_node_port));
}

net::Address find_address(Section& top, const EtcdOptions& etcd) {
  const auto address = address_that_reaches(etcd.endpoints, read_port(top));
  if (!address) top.miss_name("address", "is not given, and " + address.error());
  return address.value_or(net::Address());
}

net::Address read_address(Section& top) {
  if (top.has("port")) top.complain("port", "is only for a file with no `address`, which has its own");
  const std::string text = top.text("address").value_or("");
  const auto address = net::Address::resolve(text);
  if (!address && HostPort::parse(text)) {
    top.miss_name("address", "cannot be used: " + address.error());
  } else if (!address) {
    top.complain("address", "cannot be used: " + address.error());
  }
  if (address && (address->text().starts_with("0.0.0.0:") || address->text().starts_with("[::]:")))
    top.complain("address", "must be one that other nodes can call, not a wildcard");
  return address.value_or(net::Address());
}

// No two daemons of a machine have the same `address`, or with none the same `port`.
std::string lasting_name_of(Section& top, NodeId node) {
  if (node != no_node) return std::to_string(number_of(node));
  const std::string given = top.text("address").value_or(std::to_string(read_port(top)));
  boost::crc_32_type sum;
  sum.process_bytes(given.data(), given.size());
  return fmt::format("auto{:08x}", sum.checksum());
}

EtcdOptions read_etcd(Section etcd) {
  etcd.expect({"endpoints"}, {"ca", "certificate", "key", "prefix"});
  // `ca`, `certificate` and `key` let an etcd on https take only callers that hold the certificate. They are
  // off because they need files, and a local cluster's etcd is on private Unix sockets. Set them for an etcd
  // on the network, as `vp cluster plan` does. No gain or cost was measured (journal/transport.md, "Local
  // clusters"; journal/access.md, "The secret").
  EtcdOptions options{.endpoints = etcd.texts("endpoints"),
                      .ca_file = etcd.path("ca"),
                      .certificate_file = etcd.path("certificate"),
                      .key_file = etcd.path("key")};
  options.prefix = etcd.text("prefix").value_or(options.prefix);
  for (const std::string& url : options.endpoints) {
    if (!url.starts_with("https://") && !url.starts_with("http://") && !url.starts_with("unix:"))
      etcd.complain(
          "endpoints",
          fmt::format("has '{}', which is not https://HOST:PORT, http://HOST:PORT or unix:PATH", url));
  }
  return options;
}

ties::Places read_places(Section& top, bool is_on_loopback) {
  // `single_machine`, which `vp cluster plan` sets if it is given one machine: jobs keep that machine's /tmp,
  // so the daemon needs neither root nor `scratch`. It is off because the jobs of a larger farm would each
  // see several (journal/one-tmp.md).
  const bool is_alone = top.flag("single_machine").value_or(is_on_loopback);
  ties::Places places = is_alone ? ties::Places::usual() : ties::Places::of_farm();
  if (top.has("untied_names")) places.untied = top.texts("untied_names", true);
  // `uncompared`, or `--uncompared`: no machine is passed over for what it has at these paths. It is empty
  // because a difference may change a frame. List those that are known not to (journal/unlike-machines.md).
  if (top.has("uncompared")) places.uncompared = top.texts("uncompared", true);
  // `scratch`, or `--scratch`: it holds the farm's /tmp and each job's TMPDIR. It has no default because only
  // the operator knows a shared folder. Set it on every farm of several machines (journal/one-tmp.md).
  places.scratch = ties::normal_path(top.text("scratch").value_or(""));
  if (const auto objection = ties::objection_to_scratch(places.scratch); objection && top.has("scratch"))
    top.complain("scratch", *objection);
  // `local_places`, or `--local`: a process that uses one of these folders goes to the machine where its job
  // was submitted. It is empty because only the operator knows which folders are not shared. Name each in
  // which jobs find inputs or leave results, such as a local disk (journal/local-places.md).
  for (const std::string& place :
       top.has("local_places") ? top.texts("local_places", true) : std::vector<std::string>{}) {
    std::error_code unresolved;
    const std::string given = ties::normal_path(place);
    const std::string real =
        given.starts_with('/') ? std::filesystem::weakly_canonical(given, unresolved) : "";
    for (const std::string& path : std::set{given, real.empty() ? given : real}) {
      if (const auto objection = ties::objection_to_local_place(path, places.scratch))
        top.complain("local_places", fmt::format("has '{}', which {}", place, *objection));
      places.local.push_back(path);
      places.at_home.push_back(path);
    }
  }
  return places;
}

std::vector<std::string> read_paths(Section& top, std::string_view key,
                                    std::optional<std::string> (*objection_to)(std::string_view)) {
  std::vector<std::string> paths;
  for (const std::string& entry : top.has(key) ? top.texts(key, true) : std::vector<std::string>{}) {
    paths.push_back(ties::normal_path(entry));
    if (const auto objection = objection_to(paths.back()))
      top.complain(key, fmt::format("has '{}', which {}", entry, *objection));
  }
  return paths;
}

// All three are empty, because only the operator knows what a mount caches and what never changes. `exact` or
// `refreshable` lets jobs use a mount that is otherwise refused. `unchanging` spares the file server a
// request for each file and folder that a frame looks at: set it for installed software (journal/epochs.md).
mounts::Declarations read_mounts(Section& top, const ties::Places& places) {
  return {.exact = read_paths(top, "exact", mounts::objection_to_declared_mount),
          .refreshable = read_paths(top, "refreshable", mounts::objection_to_declared_mount),
          .unchanging = read_paths(top, "unchanging", mounts::objection_to_unchanging),
          .own = places.local};
}

FolderSettings read_shared(Section& top) {
  FolderSettings settings;
  std::optional<Section> section = top.has("shared") ? top.section("shared") : std::nullopt;
  if (!section) return settings;
  for (const std::string& key : section->keys()) {
    settings[key] = section->text(key).value_or("");
    if (const auto objection = likeness::objection_to_folder_setting(key, settings[key]))
      section->complain(key, *objection);
  }
  if (settings.size() > likeness::SharedFolder::most)
    top.complain("shared", fmt::format("may have {} entries at most", likeness::SharedFolder::most));
  return settings;
}

Capacity read_capacity(Section& top) {
  const auto nodes = static_cast<std::uint32_t>(top.integer("nodes_on_machine", 1, max_node).value_or(1));
  Capacity capacity{std::max(os::usable_cores() / nodes, 1U), os::usable_memory() / nodes};
  capacity.cores = static_cast<std::uint32_t>(top.integer("cores", 1, 1'000'000).value_or(capacity.cores));
  if (const auto text = top.text("memory")) {
    const auto bytes = room::parse_size(*text);
    if (!bytes) top.complain("memory", "is wrong: " + bytes.error());
    if (bytes && *bytes < 1 << 20) top.complain("memory", R"(is under 1M: give it a unit, as in "120G")");
    capacity.memory = bytes.value_or(0);
  }
  // `tags`, or `--tag`: `need -t` can then ask for this node. It is empty because only the operator knows how
  // machines differ. Set it where some work needs, say, a GPU. No gain was measured. journal/room.md covers
  // needs, and docs/room.md this setting.
  for (const std::string& tag : top.has("tags") ? top.texts("tags", true) : std::vector<std::string>{}) {
    if (const auto label = room::parse_label(tag); !label) top.complain("tags", "is wrong: " + label.error());
    capacity.tags.insert(tag);
  }
  if (capacity.tags.size() > Capacity::most_tags)
    top.complain("tags", fmt::format("may name {} at most", Capacity::most_tags));
  capacity.copies_ahead = top.flag("copy_ahead").value_or(true) && NativeHost::can_copy_ahead();
  // `transient`, or `--transient`: the loss of this machine then costs only the frames that were running on
  // it. It is off because a farm needs some nodes for scripts. Set it on machines that may be reclaimed. See
  // journal/eviction.md.
  capacity.is_transient = top.flag("transient").value_or(false);
  return capacity;
}

// `devices.gpu`, or `--devices`: `need -r gpu=1` then gets one of them to itself. It is empty because only
// the operator knows which are for the farm's use. Set it on each node that has some (journal/devices.md).
Devices read_devices(Section& top) {
  Devices devices;
  std::optional<Section> section = top.has("devices") ? top.section("devices") : std::nullopt;
  if (!section) return devices;
  for (const std::string& kind : section->keys()) {
    std::vector<std::string> names = section->texts(kind, true);
    const auto checked =
        room::parse_device_kind(kind).and_then([&](const auto&) { return room::check_device_names(names); });
    if (!checked) section->complain(kind, "is wrong: " + checked.error());
    if (!names.empty()) devices[kind] = std::move(names);
  }
  if (devices.size() > Capacity::most_kinds_of_device)
    top.complain("devices", fmt::format("may have {} kinds at most", Capacity::most_kinds_of_device));
  return devices;
}

std::vector<HostPort> read_servers(Section& top, std::string_view key) {
  std::vector<HostPort> servers;
  for (const std::string& text : top.has(key) ? top.texts(key, true) : std::vector<std::string>{}) {
    if (const auto server = HostPort::parse(text)) {
      servers.push_back(*server);
    } else {
      top.complain(key, fmt::format("has '{}', which is not HOST:PORT, such as lic1:5053", text));
    }
  }
  return servers;
}

ProgramNeeds read_needs(Section& top) {
  const auto needs =
      room::parse_program_needs(top.has("needs") ? top.texts("needs", true) : std::vector<std::string>{});
  if (!needs) top.complain("needs", "is wrong: " + needs.error());
  return needs.value_or(ProgramNeeds{});
}

AccessRules read_access(Section& top, bool takes_work, const MayBeUnknown& may_be_unknown) {
  using enum AccessRules::List;
  AccessRules rules{.squashes_root = top.flag("root_squash").value_or(!takes_work)};
  if (top.has("allow_users")) rules.users.emplace();
  if (top.has("allow_groups")) rules.groups.emplace();
  const auto add = [&](std::string_view key, const AccessRules::Name& name) {
    rules.named.insert(name);
    if (const auto id = name.look_up()) return rules.grant(name.list, *id);
    if (may_be_unknown && may_be_unknown(name)) return void(rules.unknown.insert(name));
    top.miss_name(key, fmt::format("{} '{}', {} this machine does not know; a number in quotes will do",
                                   name.list == owner ? "is" : "has", name.text,
                                   name.list == owner ? "whom" : "which"));
  };
  for (const auto& [key, list] : {std::pair("allow_users", users), std::pair("allow_groups", groups),
                                  std::pair("operator_groups", operator_groups)}) {
    if (!top.has(key)) continue;
    for (const std::string& name : top.texts(key, true)) add(key, {list, name});
  }
  if (const std::optional<std::string> name = top.text("owner")) add("owner", {owner, *name});
  return rules;
}

std::string read_history(Section& top, const Config& config) {
  std::filesystem::path beside = config.places.scratch;
  if (beside.empty() && !config.places.has_farms_tmp)
    beside = config.folder == net::system_folder ? "/var/lib/vproc" : config.folder;
  const std::filesystem::path folder = top.path("history", beside.empty() ? beside : beside / "history");
  return folder.empty() ? "" : ties::normal_path(absolute(folder).lexically_normal().native());
}

Config read_config(Section top, const MayBeUnknown& may_be_unknown) {
  top.expect({"node", "credentials", "etcd"}, {"address",
                                               "port",
                                               "lowest_node",
                                               "leave_after_idle",
                                               "owner",
                                               "machine",
                                               "transport",
                                               "folder",
                                               "faults",
                                               "log_level",
                                               "log_format",
                                               "stop_timeout",
                                               "takes_work",
                                               "lease_ms",
                                               "client_timeout",
                                               "cgroup",
                                               "user_agents",
                                               "user_files",
                                               "user_processes",
                                               "user_memory_mib",
                                               "user_connections",
                                               "scratch",
                                               "local_places",
                                               "untied_names",
                                               "cores",
                                               "memory",
                                               "tags",
                                               "nodes_on_machine",
                                               "needs",
                                               "copy_ahead",
                                               "reconnects",
                                               "allow_users",
                                               "allow_groups",
                                               "root_squash",
                                               "exact",
                                               "refreshable",
                                               "unchanging",
                                               "single_machine",
                                               "uncompared",
                                               "transient",
                                               "keep_jobs",
                                               "operator_groups",
                                               "devices",
                                               "history",
                                               "shared"});
  Config config;
  config.node = read_node(top);
  config.lowest_node = static_cast<NodeId>(top.integer("lowest_node", 1, max_node).value_or(1));
  if (const auto etcd = top.section("etcd")) config.etcd = read_etcd(*etcd);
  config.address = top.has("address") ? read_address(top) : find_address(top, config.etcd);
  config.lasting_name = lasting_name_of(top, config.node);
  config.machine = top.text("machine").value_or(boost::asio::ip::host_name());
  if (config.machine.size() > 200) top.complain("machine", "is longer than 200 bytes");
  config.always_tls = top.choice("transport", {"auto", "tls"}) == "tls";
  config.credentials = top.path("credentials");
  config.folder = top.path("folder", config.folder);
  config.faults = top.path("faults");
  config.log_level = spdlog::level::from_str(top.choice("log_level", {"info", "debug", "warning", "error"}));
  config.logs_json = top.choice("log_format", {"text", "json"}) == "json";
  config.stop_timeout = 1s * top.integer("stop_timeout", 0, 86'400).value_or(config.stop_timeout / 1s);
  config.cgroup = ties::normal_path(top.text("cgroup").value_or(""));
  if (top.has("cgroup") && !config.cgroup.is_absolute()) top.complain("cgroup", "must be an absolute path");
  config.client_timeout = 1s * top.integer("client_timeout", 10, 300).value_or(config.client_timeout / 1s);
  if (const std::optional<std::string> text = top.text("keep_jobs")) {
    const std::optional<std::chrono::seconds> span = parse_span(*text);
    if (!span || *span < 1s || *span > 366 * 24h)
      top.complain("keep_jobs", R"(must be a time from "1s" to "366d", such as "14d" or "36h")");
    else
      config.keep_jobs = *span;
  }
  const auto lease_ms =
      top.integer("lease_ms", MembershipTiming::shortest_lease / 1ms, MembershipTiming::longest_lease / 1ms);
  config.lease = 1ms * lease_ms.value_or(config.lease / 1ms);
  config.takes_work = top.flag("takes_work").value_or(true);
  config.access = read_access(top, config.takes_work, may_be_unknown);
  config.capacity = read_capacity(top);
  if (const auto seconds = top.integer("leave_after_idle", 1, 366 * 86'400))
    config.leave_after_idle = 1s * *seconds;
  if (config.leave_after_idle && !config.capacity.is_transient)
    top.complain("leave_after_idle", "is only for a node with `transient = true`");
  config.devices = read_devices(top);
  if (!config.devices.empty()) config.capacity.devices = room::count_devices(config.devices);
  config.needs = read_needs(top);
  config.reconnects = read_servers(top, "reconnects");
  UserLimits& limits = config.user_limits;
  limits = UserLimits::of_this_machine();
  limits.memory = top.integer("user_memory_mib", 16, 1 << 24).value_or(limits.memory >> 20) << 20;
  limits.connections = top.integer("user_connections", 4, 4096).value_or(limits.connections);
  agent::UserLimits& outside = limits.in_agents;
  outside.agents = top.integer("user_agents", 1, 1 << 16).value_or(outside.agents);
  outside.files = top.integer("user_files", 1, 1 << 24).value_or(outside.files);
  outside.processes = top.integer("user_processes", 16, 1 << 22).value_or(outside.processes);
  // Nodes that are called on loopback share one machine.
  const bool is_on_loopback =
      config.address.text().starts_with("127.") || config.address.text().starts_with("[::1]");
  config.places = read_places(top, is_on_loopback);
  config.history = read_history(top, config);
  config.mounts = read_mounts(top, config.places);
  config.shared = read_shared(top);
  config.is_single_machine = !is_on_loopback && !config.places.has_farms_tmp;
  config.heeds_ties = !is_on_loopback || config.places.has_farms_tmp || top.has("local_places");
  return config;
}

}  // namespace

net::Outcome<Config> parse_config(std::string_view text, const std::filesystem::path& path, bool* lacks_name,
                                  const MayBeUnknown& may_be_unknown) {
  try {
    Complaint complaint;
    const toml::table table = toml::parse(text);
    Config config = read_config(Section(table, path, complaint), may_be_unknown);
    if (lacks_name != nullptr) *lacks_name = complaint.is_of_unknown_name;
    if (!complaint.text.empty()) return net::failure(complaint.text);
    config.file = path;
    return config;
  } catch (const toml::parse_error& error) {
    return net::failure(
        fmt::format("{}:{}: {}", path.native(), error.source().begin.line, error.description()));
  }
}

}  // namespace vproc
