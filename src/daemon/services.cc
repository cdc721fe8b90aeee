#include "daemon/services.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/host_name.hpp>
#include <random>

#include "daemon/drain_duties.h"
#include "net/socket.h"
#include "os/machine.h"
#include "os/self.h"
#include "spawner/farm_tmp.h"

namespace vproc {
namespace {

Scratch scratch_around_history(const Config& config) {
  const std::string& scratch = config.places.scratch;
  const bool is_inside = !scratch.empty() && config.history.starts_with(scratch + '/');
  return is_inside && config.farm_tmp ? config.farm_tmp->scratch : Scratch();
}

}  // namespace

Services::Services(boost::asio::io_context& loop, Incarnation self, NodeDriver driver,
                   MembershipThread& membership, Store& store, std::uint64_t seed, const Config& config,
                   int lifeline)
    : config_(config),
      agents_(loop, std::bind_front(&Node::submit, &node_), config.user_limits.in_agents, lifeline),
      files_(loop, std::bind_front(&Node::submit, &node_), agents_),
      node_(self,
            {.kernel = {.serial_offset = std::random_device()(),
                        .user_memory = config.user_limits.memory,
                        .seed = seed}},
            std::move(driver)),
      store_(store, node_),
      streams_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), files_),
      locality_(config.heeds_ties
                    ? std::make_unique<ties::Locality>(node_.roster(), node_.timers(), node_.post(),
                                                       node_.barrier(), node_.kernel(), files_, config.places)
                    : nullptr),
      ledger_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), store_,
              {.wall_clock =
                   [] {
                     return std::chrono::floor<WallTime>(std::chrono::system_clock::now().time_since_epoch());
                   },
               .log = [](std::string_view line) { spdlog::error("{}", line); },
               .silent_window = config.client_timeout,
               .has_client = net::is_flag_raised}),
      scratch_(node_.roster(), node_.timers(), node_.post(), node_.kernel(), ledger_, files_,
               config.farm_tmp && config.farm_tmp->is_remounted ? "/var/tmp" : config.places.scratch, seed),
      need_folders_(node_.kernel(), node_.room(), files_, config.places.disk(), std::random_device()()),
      directory_(node_.roster(), node_.timers(), node_.post(), [&membership] { return membership.table(); }),
      likeness_(node_.roster(), node_.timers(), node_.post(), node_.kernel(), node_.room(), files_,
                config.places, std::bind_front(&RealFiles::find_footing, &files_),
                std::bind_front(&RealFiles::take_stock, &files_)),
      programs_(node_, streams_, agents_, files_, std::bind_front(&ShellHost::start, &shell_),
                config.heeds_ties ? std::optional(config.places) : std::nullopt,
                config.capacity.copies_ahead),
      cgroups_(config.cgroup.empty() ? nullptr
                                     : std::make_unique<Cgroups>(config.cgroup, node_.room(), programs_)),
      core_shares_(node_.timers(), node_.kernel(), node_.room(), programs_.hooks()),
      shell_(node_.timers(), streams_, node_.room(), &programs_,
             {.locality = locality_.get(),
              .roster = &node_.roster(),
              .processor_time = os::processor_time_of_thread,
              .can_run_programs = [this](const Job& job) { return agents_.permits().would_grant(job); },
              .likeness = &likeness_,
              .local_tmp = std::bind_front(&NeedFolders::provide, &need_folders_)}),
      pen_(loop, std::bind_front(&Node::submit, &node_), config.history, config.history_key,
           [](std::string_view trouble) { spdlog::error("the history is not being written: {}", trouble); }),
      clients_(node_, store_, ledger_, streams_, directory_, shell_, scratch_,
               {boost::asio::ip::host_name(), config.places, config.farm_tmp != nullptr}),
      history_reader_(loop, node_, clients_.sessions(), config.history),
      farm_(clients_.sessions(), std::bind_front(&MembershipThread::set_setting, &membership)),
      agent_reports_(node_, agents_, files_, clients_.jobs().stalls()),
      census_(node_, agents_) {
  if (config.heeds_ties) files_.is_in_local_place = std::bind_front(&ties::Places::is_local, config.places);
  if (config.heeds_ties)
    agents_.on_started([&roster = node_.roster(), declared = config.mounts](agent::AgentLink& link) {
      const auto nodes_here = std::ranges::count(roster.view().members, roster.machine(), &Member::machine);
      link.send(files::ShareMounts{declared, nodes_here > 1});
    });
  ledger_.on_leader_lost(
      [this](JobId job) { farm_.events().tell_of_leaders_end(job, no_node, Status::node_failure()); });
  ledger_.on_orphans_lost([this](JobId job, NodeId node) { farm_.events().tell_of_loss({}, job, node); });
  programs_.hooks().likeness = &likeness_;
  programs_.allow_cutting(config.reconnects);
  programs_.name_cluster(config.name_of_cluster);
  if (config.farm_tmp) {
    agents_.give_farm_tmp(config.farm_tmp->space.get(), config.name_of_cluster);
    own_folders_ = std::make_unique<OwnFolders>(node_.timers(), ledger_, config.name_of_cluster);
    locality_->may_have_shared_memory =
        std::bind_front(&OwnFolders::may_have_shared_memory, own_folders_.get());
    locality_->has_in_shared_memory = std::bind_front(&OwnFolders::has_in_shared_memory, own_folders_.get());
  } else {
    tape_sweeper_ = make_tape_sweeper(node_.roster(), node_.timers(), ledger_, config.name_of_cluster);
  }
  node_.room().name_devices(config.devices);
  node_.room().hooks().are_programs_held_up = [this](JobId job) { return agents_.permits().is_in_line(job); };
  directory_.remark(config.remark);
  if (config.is_single_machine) keep_own_tmp();
  if (!config.history.empty()) clients_.history().write_in(pen_, scratch_around_history(config));
  sessions().limit_users(config.user_limits);
  clients_.jobs().provide(config.needs, config.folder_of_need, config.farm);
  clients_.jobs().check_rights(config.access);
  clients_.jobs().await_mounts(likeness_.farms_mounts(), [this] {
    return likeness::shared_mount_points(os::read_mounts().value_or(os::Mounts{}), config_.mounts,
                                         config_.places);
  });
  clients_.jobs().start_agents_early([this](const Job& job) { std::ignore = agents_.of(job); });
  add_drain_duties(node_, streams_, ledger_, clients_.jobs());
  node_.balance().drain().add_duty([this] {
    return balance::DrainProgress{scratch_.is_idle() ? "" : "ended jobs' scratch folders to be removed"};
  });
  node_.kernel().add_host(HostKind::shell, shell_);
}

void Services::keep_own_tmp() {
  likeness_.comparer().keep_own_tmp();
  const auto look = [this, was_mixed = std::make_shared<bool>()] {
    const Roster& roster = node_.roster();
    const bool is_mixed = std::ranges::any_of(roster.view().members, [&](const Member& member) {
      return member.takes_work && member.machine != roster.machine();
    });
    if (std::exchange(*was_mixed, is_mixed) == is_mixed) return;
    const std::string remark =
        "it has `single_machine` set, though the farm has several: remove that setting, set `scratch`, and "
        "restart it";
    if (is_mixed) spdlog::warn("{}", remark);
    directory_.remark(is_mixed ? remark : "");
  };
  node_.roster().on_change([look](const ViewChange&) { look(); });
  look();
}

Services::~Services() { node_.kernel().destroy_pprocs(); }

void Services::extend_lease(Instant end) {
  agent_reports_.look_for_stalls(std::chrono::steady_clock::now());
  agents_.renew_lease(end.time_since_epoch());
}

void Services::look_at_mounts() {
  if (!config_.heeds_ties || !mount_changes_.take()) return;
  OrErrno<os::Mounts> all = os::read_mounts();
  if (!all) {
    mount_changes_ = {};  // So that it is tried again.
    return;
  }
  const auto keeps_pages = [this](const mounts::Mount& mount) {
    return mounts::judge(mount, config_.mounts).keeps_pages;
  };
  if (std::ranges::any_of(*all, keeps_pages)) agents_.keep_spawner();
  node_.submit([this, all = std::move(*all)] {
    likeness_.farms_mounts().note_own(all,
                                      likeness::shared_mount_points(all, config_.mounts, config_.places));
  });
}

Load Services::heartbeat(const LoadHints& hints) {
  look_at_mounts();
  constexpr unsigned heartbeats_between_idle_looks = 8;
  if (heartbeats_++ % heartbeats_between_idle_looks == 0 || node_.memory_watch().has_anything_at_stake()) {
    const os::MemoryNow memory = os::memory_now();
    node_.note_memory(memory.total, memory.available);
  }
  return node_.heartbeat(hints);
}

bool Services::holds_nothing() {
  return node_.kernel().is_dispensable() && streams_.homes_here().empty() && ledger_.is_flushed();
}

bool Services::is_dispensable() {
  return node_.kernel().resident_count() == 0 && streams_.homes_here().empty() &&
         node_.balance().drain().has_settled();
}

}  // namespace vproc
