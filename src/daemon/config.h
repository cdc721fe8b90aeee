// A daemon's configuration file. docs/running.md lists the settings.
#pragma once

#include <spdlog/common.h>

#include <filesystem>
#include <string>

#include "base/host_port.h"
#include "daemon/admission.h"
#include "daemon/user_limits.h"
#include "etcd/etcd_store.h"
#include "membership/types.h"
#include "mounts/verdict.h"
#include "net/directory.h"
#include "net/own_farm.h"
#include "net/socket.h"
#include "room/need.h"
#include "spawner/farm_tmp.h"
#include "spawner/keepers_roll.h"
#include "ties/places.h"
#include "vproc/tenancy.h"

namespace vproc {

// Whether the rules of access may have that name, though this machine does not know it.
using MayBeUnknown = std::function<bool(const AccessRules::Name&)>;

struct Config {
  std::filesystem::path file;  // That it was read from.
  NodeId node{};  // As read it is no_node for "auto", until one is claimed: see daemon/auto_number.h.
  NodeId lowest_node{1};
  std::optional<ViewNumber> claimed_in;  // No setting. As in MembershipOptions.
  net::Address address;
  std::string machine;  // Nodes that give the same name talk by Unix socket.
  // `transport = "tls"`, or `--transport tls`: nodes of one machine talk as separate machines would. Turn it
  // on to test or time that path on one machine. It gains no speed, and is off because it is slower: on 1,000
  // nodes Ctrl-C's p99 was 37.8 ms against 24.9 (journal/full-benchmark.md, journal/grid.md).
  bool always_tls = false;
  std::filesystem::path credentials;
  std::filesystem::path folder = net::system_folder;
  // `faults`: a table by which `vp cluster partition` and `degrade` break the network without root. It is
  // only for tests, so it is empty except in a local cluster, where `vp cluster up` sets it. No gain or cost
  // was measured (journal/transport.md, "Local clusters").
  std::filesystem::path faults;
  // `log_level = "debug"` is off, and there is no need to turn it on: nothing is logged at that level, so
  // there is no gain to measure. No journal entry covers it; see docs/running.md.
  spdlog::level::level_enum log_level = spdlog::level::info;
  // `log_format = "json"` makes each line an object. Turn it on if a program reads the log. No gain was
  // measured, and no reason for the default is recorded. No journal entry covers it; see docs/running.md.
  bool logs_json = false;
  Duration stop_timeout = 30s;  // For processes to move away after SIGTERM.
  // `leave_after_idle`: a transient node that has had no work for so long leaves, so that its machine can be
  // given back. It is off because something must start machines again. Set it under an autoscaler. No gain
  // was measured (journal/changing-farm.md).
  std::optional<Duration> leave_after_idle;
  // For needs' memory limits, or empty. As read it is the operator's subtree, and once prepared this node's
  // part.
  // With `cgroup`, the kernel enforces those limits; without it a program can exceed its limit for up to a
  // second, or by files in /dev/shm (docs/internals/progress.md). It is off here because a subtree must be
  // delegated, which the packaged service does (journal/bugs/room-73.md).
  std::filesystem::path cgroup;
  // Licence servers whose connections a drain may cut, so that their clients can move. It is empty because a
  // client might exit or watermark its frame. List a server once its clients have been seen to connect again
  // (journal/licence-connections.md).
  std::vector<HostPort> reconnects;
  Duration client_timeout = 110s;  // Of silence from a client's machine, before its job is hung up.
  Duration keep_jobs = 14 * 24h;   // How long a coordinator keeps an ended job's record.
  Duration lease = MembershipTiming().lease;
  // `takes_work = false`, or `--no-work`: the node only serves clients, so its machine can be switched off
  // under detached jobs. That is off because such a node runs nothing. Turn it on for an artist's
  // workstation. The gain was reasoned, not measured (journal/artists-machine.md).
  bool takes_work = true;
  Devices devices;  // The names of those that `capacity` counts.
  Capacity capacity;
  // `needs`, or `vp cluster up --need`: as `vp run --need`, for the jobs that are started through this node.
  // It is empty because only the operator knows the farm's programs. Set it for renderers that scripts start
  // without `need`. Its own gain was not measured. journal/room.md covers needs, and docs/room.md this
  // setting.
  ProgramNeeds needs;
  std::string folder_of_need;  // No setting: the daemon finds it.
  net::Farm farm;              // Nor is this.
  AccessRules access;
  UserLimits user_limits;
  ties::Places places;
  mounts::Declarations mounts;
  FolderSettings shared;  // From the plan. They become the farm's, while that has no others.
  std::string history;    // Its folder. Empty on a farm that has no shared one.
  // No settings: the daemon finds them. See spawner/farm_tmp.h and agent::StartAgent.
  std::shared_ptr<const spawner::FarmTmp> farm_tmp;
  std::string name_of_cluster;
  std::array<std::uint8_t, 32> history_key{};
  bool is_drained = false;  // By an operator or its owner. It lasts if the daemon starts itself again.
  bool is_drained_by_owner = false;  // Alone, as the daemon started.
  std::string why_no_farm_tmp;
  // Whether other nodes may have other local places. Without ties, nine small cases on four machines gave
  // wrong results. They are off only on a loopback address, where all nodes share one machine, since they
  // cost about 80 µs for each open that may create a file. Setting `local_places` turns them on there too, as
  // a test of ties needs (journal/ties.md).
  bool heeds_ties = false;
  bool is_single_machine = false;  // By its setting, and at an address where others can join.
  EtcdOptions etcd;

  // Names what a daemon leaves on its machine for the next: its fence and its kept frames. It is the node's
  // number, unless that is "auto" and so may change.
  std::string lasting_name;

  std::filesystem::path keepers_doors() const {
    return folder / (std::string(spawner::doors_prefix) + lasting_name);
  }
};

// An error begins with the file's name and the line. Relative paths start from the file's folder.
// `lacks_name` is set if the error is a name that the machine does not know, and may yet learn.
net::Outcome<Config> parse_config(std::string_view text, const std::filesystem::path& path,
                                  bool* lacks_name = nullptr, const MayBeUnknown& may_be_unknown = nullptr);

}  // namespace vproc
