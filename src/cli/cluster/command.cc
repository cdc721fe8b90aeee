// vp cluster: its verbs and their options.
#include "cli/command.h"
#include "cli/arguments.h"
#include "client/client.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "membership/types.h"

#include <fmt/core.h>

#include <csignal>

#include "base/host_port.h"
#include "cli/cluster/access.h"
#include "cli/cluster/lifecycle.h"
#include "cli/cluster/mark.h"
#include "cli/cluster/network.h"
#include "cli/cluster/plan.h"
#include "cli/guard/guard.h"
#include "cli/guard/restore.h"
#include "cli/guard/saved_log_end.h"
#include "mounts/verdict.h"
#include "net/credentials.h"
#include "net/directory.h"
#include "room/devices.h"
#include "room/need.h"
#include "ties/places.h"

namespace vproc::cli {
namespace {

int with_folder(const std::function<int(const Folder&)>& act) {
  const auto folder = Folder::open(net::own_cluster_folder());
  return folder ? act(*folder) : complain(final_no, folder.error());
}

// None unless the cluster answers.
std::vector<std::uint16_t> nodes_of_machine(std::string_view name) {
  const auto nodes = client::ask(client::ListNodes{}).and_then(std::bind_front(client::nodes_on, name));
  std::vector<std::uint16_t> numbers;
  for (const NodeRow& row : nodes.value_or(std::vector<NodeRow>())) numbers.push_back(number_of(row.node));
  return numbers;
}

Action on_servers(CLI::App& app, std::function<int(const Folder&, const std::vector<Server>&)> act) {
  auto words = std::make_shared<std::vector<std::string>>();
  app.add_option("NODES", *words, "Such as 3,7-9. etcd1 to etcd3 name the etcd members")->required();
  return [words, act = std::move(act)] {
    auto servers = parse_servers(*words, nodes_of_machine);
    if (!servers) return complain(usage_error, servers.error());
    return with_folder([&](const Folder& folder) {
      const auto planned = folder.planned();
      std::map<NodeId, Server> by_node;
      for (const Server server : planned) {
        if (server.is_node()) by_node.emplace(folder.node_of(server), server);
      }
      for (Server& server : *servers) {
        if (server.is_node() && by_node.contains(server.node())) server = by_node.at(server.node());
        if (!std::ranges::binary_search(planned, server))
          return complain(final_no, fmt::format("{} has no {}", folder.path().native(), server.name()));
      }
      return act(folder, *servers);
    });
  };
}

void add_no_work(CLI::App& app, std::string& nodes) {
  app.add_option("--no-work", nodes, "Nodes or machines that only serve clients, such as 3,7-9,desk4");
}

void add_counts_changes(CLI::App& app, bool& flag) {
  app.add_flag("--counts-changes", flag,
               "These folders' NFS 4 servers count changes, so jobs may use them without lookupcache=none");
}

void add_mount_options(CLI::App& app, PlaceOptions& places) {
  const auto add = [&app](const char* name, std::vector<std::string>& entries, const char* text,
                          auto objection_to) {
    app.add_option(name, entries, fmt::format("{}. May be repeated", text))
        ->allow_extra_args(false)
        ->check(
            [=](const std::string& entry) { return objection_to(ties::normal_path(entry)).value_or(""); });
  };
  add("--exact", places.exact, "A shared mount, or a type of them, that never shows stale files",
      mounts::objection_to_declared_mount);
  add("--refreshable", places.refreshable, "A shared mount, or a type of them, that caches as NFS 4 does",
      mounts::objection_to_declared_mount);
  add("--ignore", places.ignored, "A network mount, or a type of them, that a farm's machines need not have",
      mounts::objection_to_declared_mount);
  add("--unchanging", places.unchanging,
      "A shared path that never changes under running jobs, such as installed software",
      mounts::objection_to_unchanging);
  add_counts_changes(app, places.counts_changes);
}

void add_place_options(CLI::App& app, PlaceOptions& places) {
  add_mount_options(app, places);
  app.add_option("--history", places.history,
                 "The shared folder for every frame's record. By default it is under --scratch")
      ->check(
          [](const std::string& path) { return path.starts_with('/') ? "" : "must be an absolute path"; });
  app.add_option("--scratch", places.scratch,
                 "A folder that all machines share, for the farm's /tmp and each job's TMPDIR")
      ->check([](const std::string& path) {
        return ties::objection_to_scratch(ties::normal_path(path)).value_or("");
      });
  app.add_option("--local", places.local,
                 "A folder that is each machine's own, such as a local disk. May be repeated")
      ->allow_extra_args(false)
      ->check([](const std::string& path) {
        return ties::objection_to_local_place(ties::normal_path(path)).value_or("");
      });
  app.add_option("--untied", places.untied,
                 "A pattern for names that tie no process, in place of the usual ones. May be repeated")
      ->allow_extra_args(false);
  app.add_option("--uncompared", places.uncompared,
                 "A pattern for paths that may differ between machines. May be repeated")
      ->allow_extra_args(false);
}

void add_lease(CLI::App& app, unsigned& lease_ms) {
  app.add_option("--lease-ms", lease_ms,
                 "How long a silent node may run on; its verdict comes a seventh later")
      ->check(CLI::Range(MembershipTiming::shortest_lease / 1ms, MembershipTiming::longest_lease / 1ms));
}

template <class T>
std::string objection_of(const room::Parsed<T>& parsed) {
  return parsed ? "" : parsed.error();
}

RoomOptions::SomeDevices parse_devices(const std::string& text) {
  const std::size_t equals = text.find('='), colon = text.find(':', equals);
  if (colon == std::string::npos)
    throw CLI::ValidationError("--devices", "write NODES=KIND:COUNT, such as 3,7-9=gpu:2");
  const auto kind = room::parse_device_kind(text.substr(equals + 1, colon - equals - 1));
  if (!kind) throw CLI::ValidationError("--devices", kind.error());
  const auto count = whole_number("--devices", text.substr(colon + 1), 1, room::most_devices);
  return {text.substr(0, equals), *kind, static_cast<std::uint32_t>(count)};
}

void add_room_options(CLI::App& app, RoomOptions& options) {
  app.add_option(
         "--cores", options.cores,
         "Each node's, for 'need'. A list such as 16,32 is repeated (default: its share of the machine)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--memory", options.memory, "Likewise, such as 64G")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check([](const std::string& text) { return objection_of(room::parse_size(text)); });
  app.add_option("--transient", options.transient,
                 "Nodes or machines that may be reclaimed, and so run only needs");
  const auto take_tags = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const std::size_t equals = text.find('=');
      if (equals == std::string::npos)
        throw CLI::ValidationError("--tag", "write NODES=TAG, such as 3,7-9=gpu");
      const auto tag = room::parse_label(text.substr(equals + 1));
      if (!tag) throw CLI::ValidationError("--tag", tag.error());
      options.tags.emplace_back(text.substr(0, equals), *tag);
    }
  };
  app.add_option_function<std::vector<std::string>>("--tag", take_tags,
                                                    "NODES=TAG, such as 3,7-9,render4=gpu. May be repeated")
      ->allow_extra_args(false);
  const auto take_devices = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) options.devices.push_back(parse_devices(text));
  };
  app.add_option_function<std::vector<std::string>>("--devices", take_devices,
                                                    "NODES=KIND:COUNT, such as 3,7-9=gpu:2. May be repeated")
      ->allow_extra_args(false);
  app.add_option("--need", options.needs,
                 "As for 'vp run', for every job that says nothing else. May be repeated")
      ->allow_extra_args(false)
      ->check([](const std::string& text) { return objection_of(room::parse_program_needs({text})); });
  app.add_option("--reconnects", options.reconnects,
                 "HOST:PORT of a licence server whose connections a drain may cut. May be repeated")
      ->allow_extra_args(false)
      ->check([](const std::string& text) {
        return HostPort::parse(text) ? "" : "write HOST:PORT, such as lic1:5053";
      });
}

Action up(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  app.add_option("-n,--nodes", options->nodes, "How many (default: as before, or 4)")
      ->check(CLI::Range(1, +max_node));
  app.add_option("--transport", options->transport, "tls: talk as separate machines would")
      ->check(CLI::IsMember({"auto", "tls"}));
  add_no_work(app, options->no_work);
  add_lease(app, options->lease_ms);
  app.add_option("--timeout", options->timeout, "Seconds to wait for the nodes")->check(CLI::Range(0.0, 1e6));
  add_place_options(app, options->places);
  add_room_options(app, options->room);
  return [options] { return cluster_up(*options); };
}

Action down(CLI::App& app) {
  // With this, logs and job records last until the next `up`. Use it if they are still wanted. No reason for
  // the default is recorded, and no gain was measured. The next start of four nodes took 2.33 s at the
  // median, against 2.49 for a new cluster (journal/old-disks.md).
  const auto* keep = app.add_flag("--keep")->description(
      "Keep the folder, with its logs and job records, for the next `up`");
  return [keep] { return cluster_down(keep->count() != 0); };
}

Action status(CLI::App& app) {
  const auto* json = app.add_flag("--json")->description("Print an array of objects");
  return [json] {
    return with_folder([&](const Folder& folder) { return cluster_status(folder, json->count() != 0); });
  };
}

template <int signal>
Action send_signal(CLI::App& app) {
  return on_servers(
      app, [](const auto& folder, const auto& servers) { return cluster_signal(folder, servers, signal); });
}

Action restart(CLI::App& app) {
  auto options = std::make_shared<RestartOptions>();
  app.add_flag("--wipe", options->wipe, "With an empty disk");
  app.add_flag("--no-wait", options->no_wait, "Return without waiting for the nodes to rejoin");
  return on_servers(app, [=](const auto& folder, const auto& servers) {
    return cluster_restart(folder, servers, *options);
  });
}

Action partition(CLI::App& app) {
  auto options = std::make_shared<PartitionOptions>();
  app.add_option("--from", options->from, "Cut them only from these nodes; `etcd` names the store")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--one-way", options->one_way, "Lose only what NODES send");
  app.add_flag("--data-only", options->data_only, "Let heartbeats pass, as a firewall that stops TCP would");
  return on_servers(app, [=](const auto& folder, const auto& side) {
    return cluster_partition(folder, side, *options, nodes_of_machine);
  });
}

Action degrade(CLI::App& app) {
  auto options = std::make_shared<Degradation>();
  app.add_option("--delay", options->delay_ms, "Milliseconds");
  app.add_option("--loss", options->loss_percent, "Percent of packets and heartbeats")
      ->check(CLI::Range(0, 100));
  return on_servers(
      app, [=](const auto& folder, const auto& nodes) { return cluster_degrade(folder, nodes, *options); });
}

Action heal(CLI::App&) {
  return [] { return with_folder(cluster_heal); };
}

int status_of(const Outcome<>& outcome) { return outcome ? success : complain(final_no, outcome.error()); }

Action plan(CLI::App& app) {
  auto options = std::make_shared<FarmPlan>();
  const auto* parent = app.add_option("FOLDER", "Where to write a folder for each machine")->required();
  app.add_option("MACHINE", options->machines, "Names or IP addresses; the first three also run etcd")
      ->required();
  app.add_option("--nodes-each", options->nodes_each, "Nodes on each machine")
      ->check(CLI::Range(1, +max_node));
  app.add_option("--port", options->first_port,
                 "The first of the ports to use: two for etcd, then one a node")
      ->check(CLI::Range(1, 64000));
  auto* joiner =
      app.add_option("--joiner", options->joiner,
                     "Also write this folder, which any number of other machines can use as it is. In --tag, "
                     "--transient, --devices and --no-work, `joiner` stands for those")
          ->type_name("FOLDER");
  app.add_option("--leave-after-idle", options->leave_after_idle,
                 "Seconds with no work, after which a transient joiner leaves")
      ->check(CLI::Range(1, 366 * 86'400))
      ->needs(joiner);
  add_no_work(app, options->no_work);
  add_place_options(app, options->places);
  add_lease(app, options->lease_ms);
  add_room_options(app, options->room);
  return [=] {
    return status_of(write_plan(parent->as<std::string>(), *options).map([&] {
      fmt::print(
          "Copy each folder in {} to its machine, keeping file modes. Then, on all machines at once:\n"
          "  VP_CLUSTER=THE_COPY vp cluster up\n"
          "or, with the Debian package and systemd:\n"
          "  vpd-setup THE_COPY\n",
          parent->as<std::string>());
      const bool has_joiner = !options->joiner.empty();
      if (has_joiner)
        fmt::print("Any other machine joins likewise, with a copy of {}.\n", options->joiner.native());
      if ((options->machines.size() > 1 || has_joiner) && options->places.scratch.empty())
        warn("with no --scratch, jobs' /tmp and /var/tmp are empty and read-only, and TMPDIR is unset");
    }));
  };
}

Action mark(CLI::App& app) {
  auto options = std::make_shared<MarkOptions>();
  auto* paths = app.add_option("FOLDER", options->paths,
                               "Default: this machine's `scratch`, `history` and undeclared network mounts");
  auto* tag = app.add_option("--tag", options->tag, "Only the nodes with this tag need them")
                  ->check(objection_to_label)
                  ->needs(paths);
  app.add_flag("--ignore", options->ignores, "No node needs these mounts, or those of these types")
      ->needs(paths)
      ->excludes(tag);
  add_counts_changes(app, options->counts_changes);
  app.add_flag("--list", options->lists, "Only show what is declared")->excludes(paths, "--counts-changes");
  return [options] { return cluster_mark(*options); };
}

Action credentials(CLI::App& app) {
  const auto* file =
      app.add_option("FILE", "Give every daemon a copy, and keep it from other users")->required();
  return [file] { return status_of(net::Credentials::create(file->as<std::string>())); };
}

template <Outcome<> (*act)(const guard::Member&)>
Action on_member(CLI::App& app) {
  const auto* config =
      app.add_option("CONFIG", "The member's file, such as /etc/vproc/etcd.json")->required();
  return [config] { return status_of(guard::Member::load(config->as<std::string>()).and_then(act)); };
}

// The one that is named, or else those of the folder VP_CLUSTER, or else the service's.
Outcome<std::vector<guard::Member>> members_here(const CLI::Option& config) {
  std::vector<std::filesystem::path> files;
  if (const auto folder = Folder::open(net::own_cluster_folder()); folder && config.empty()) {
    for (const Server server : folder->planned()) {
      if (folder->is_running(server))
        return net::failure(server.name() +
                            " is running: first stop the cluster, with `vp cluster down --keep`");
      if (!server.is_node()) files.push_back(absolute(folder->secret(server.config_name())));
    }
  }
  if (files.empty()) files.emplace_back(config.empty() ? "/etc/vproc/etcd.json" : config.as<std::string>());
  std::vector<guard::Member> members;
  for (const auto& file : files) {
    auto member = guard::Member::load(file);
    if (!member) return net::failure(member.error());
    members.push_back(std::move(*member));
  }
  return members;
}

Action begin_store(CLI::App& app, std::function<Outcome<std::string>(const guard::Beginning&)> begin) {
  app.footer(
      "Stop every vpd and etcd member first, and run this on each member's machine. All must print the same\n"
      "token. A member's former data is kept in its folder, as member.before, and can never join again.");
  const auto* config =
      app.add_option("CONFIG", "The member's file. By default those in VP_CLUSTER, or /etc/vproc/etcd.json");
  auto given = std::make_shared<std::string>();
  app.add_option("--token", *given,
                 "The one that the other machines have printed, if this one has printed another");
  return [=, begin = std::move(begin)] {
    const auto token = members_here(*config).and_then([&](const std::vector<guard::Member>& members) {
      return begin({members, *given});
    });
    return status_of(token.map([](const std::string& text) { fmt::print("token {}\n", text); }));
  };
}

Action found(CLI::App& app) { return begin_store(app, guard::found); }

Action restore(CLI::App& app) {
  const auto* file =
      app.add_option("FILE", "From `etcdctl snapshot save`. The same one on each machine")->required();
  const auto* is_bare =
      app.add_flag("--skip-hash-check")->description("FILE is a member's own database, member/snap/db");
  auto path = std::make_shared<std::filesystem::path>();
  const Action begin = begin_store(app, [=](const guard::Beginning& beginning) {
    return guard::restore(beginning, *path, !is_bare->empty());
  });
  return [=] {
    *path = std::filesystem::absolute(file->as<std::string>());  // To load a member is to enter its folder.
    return begin();
  };
}

Action ticket(CLI::App& app) {
  const auto* file =
      app.add_option("FILE", "Name it in VP_TICKET. Whoever reads it can act as you for a week")->required();
  return [file] { return save_ticket(file->as<std::string>()); };
}

Action revoke(CLI::App& app) {
  const auto* user =
      app.add_option("USER", "A name or a number. The user can fetch a new ticket afterwards")->required();
  return [user] { return revoke_tickets(user->as<std::string>()); };
}

Action change_secret(CLI::App& app) {
  const auto* folder =
      app.add_option("FOLDER", "The one that holds the credentials, such as /etc/vproc")->required();
  // This lets the secret change although a node has not loaded the last step. It is off because such a node
  // is cut off, and loses its processes. Use it if a lost machine's node still runs (SECURITY.md). No gain
  // was measured (journal/access.md, "The secret").
  const auto* force =
      app.add_flag("--force")->description("Even if some node lacks the last step, or the cluster is down");
  return [=] { return rekey(folder->as<std::string>(), force->count() != 0); };
}

Action reload(CLI::App&) {
  return [] {
    return with_folder([](const Folder& folder) {
      std::vector<Server> nodes = folder.planned();
      std::erase_if(nodes, [&](Server server) { return !server.is_node() || !folder.pid_of(server); });
      return cluster_signal(folder, nodes, SIGHUP);
    });
  };
}

const Command cluster(
    "cluster", "Start, stop and break a cluster on this machine", [](CLI::App& app) -> Action {
      std::vector<std::pair<const CLI::App*, Action>> verbs;
      const auto add = [&](const char* name, const char* summary, Command::Setup setup) {
        CLI::App* verb = app.add_subcommand(name, summary);
        verbs.emplace_back(verb, setup(*verb));
      };
      add("up",
          "Start the daemons and their etcd in the folder VP_CLUSTER, or those that have died, and wait "
          "until all are ready",
          up);
      add("down", "Stop them all, and remove the folder", down);
      add("status", "List their processes and logs", status);
      add("kill", "Crash nodes with SIGKILL, telling no other node", send_signal<SIGKILL>);
      add("stop", "Have nodes drain and leave, with SIGTERM", send_signal<SIGTERM>);
      add("pause", "Freeze nodes with SIGSTOP", send_signal<SIGSTOP>);
      add("resume", "Wake them with SIGCONT", send_signal<SIGCONT>);
      add("restart", "Start nodes again, killing any that still run", restart);
      add("partition", "Silently cut nodes from the rest and from etcd. Cuts add up", partition);
      add("degrade", "Delay or lose what nodes send", degrade);
      add("heal", "Undo every partition and degrade", heal);
      add("plan", "Write the configuration and credentials for several machines", plan);
      add("mark", "Declare shared folders, without which no node takes work", mark);
      add("etcd", "Run an etcd member in the foreground, as soon as its vote can lose no data",
          on_member<guard::become_etcd>);
      add("vouch", "Start a waiting etcd member, on your word that no member's disk is an old copy",
          on_member<guard::SavedLogEnd::vouch>);
      add("restore", "Put etcd back from a snapshot", restore);
      add("found", "Begin etcd anew, with no records", found);
      add("credentials", "Make the secret that a cluster's daemons share", credentials);
      add("ticket", "Save your proof of identity, to use the cluster from a machine with no node", ticket);
      add("revoke", "Void all the tickets that a user has been given", revoke);
      add("rekey", "Take the cluster's secret one step through a change, of three", change_secret);
      add("reload", "Have this machine's nodes read their credentials and rules of access again", reload);
      app.require_subcommand(1);
      return [verbs] {
        return std::ranges::find_if(verbs, [](const auto& verb) { return verb.first->parsed(); })->second();
      };
    });

}  // namespace
}  // namespace vproc::cli
