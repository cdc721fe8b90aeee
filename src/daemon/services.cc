#include "daemon/services.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/host_name.hpp>
#include <random>

#include "base/callbacks.h"
#include "daemon/drain_duties.h"
#include "jobs/last_attempt.h"
#include "net/socket.h"
#include "os/machine.h"
#include "os/self.h"
#include "room/kept_holds.h"
#include "spawner/farm_tmp.h"

namespace vproc {

Services::Services(boost::asio::io_context& loop, Incarnation self, NodeDriver driver,
                   MembershipThread& membership, Store& store, std::uint64_t seed, const Config& config,
                   FolderWatch& folders, int lifeline)
    : config_(config),
      folders_(folders),
      membership_(membership),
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
               .retention = config.keep_jobs,
               .silent_window = config.client_timeout,
               .has_client = net::is_flag_raised,
               .recall = config.history.empty() ? decltype(LedgerOptions::recall)()
                                                : std::bind_front(&RestoredEnds::recall, &restored_ends_)}),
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
      keepers_(loop, node_, streams_, likeness_,
               {.doors = config.keepers_doors(),
                .lifeline = lifeline,
                .farm_tmp = config.farm_tmp ? config.farm_tmp->space.get() : -1,
                .lease = config.lease,
                .setting_for = std::bind_front(&agent::Agents::setting_for, &agents_),
                .places = config.heeds_ties ? std::optional(config.places) : std::nullopt,
                .mounts = config.mounts,
                .mounts_for = std::bind_front(&Services::declarations_for, this)}),
      shell_(node_.timers(), streams_, node_.room(), &programs_,
             {.locality = locality_.get(),
              .roster = &node_.roster(),
              .processor_time = os::processor_time_of_thread,
              .can_run_programs = [this](const Job& job) { return agents_.permits().would_grant(job); },
              .keepers = &keepers_,
              .likeness = &likeness_,
              .local_tmp = std::bind_front(&NeedFolders::provide, &need_folders_),
              .may_begin =
                  [this](Vproc& first, std::string_view directory, std::string_view script_copy) {
                    return clients_.jobs().prerequisites().poll(first, directory, script_copy);
                  },
              .note_redo =
                  [this](const Vproc& need, std::string_view layer) {
                    return clients_.jobs().met_redos().note(need, layer);
                  },
              .survivors = &survivors_,
              .may_be_written_late = std::bind_front(&KilledWrites::may_spoil, &killed_writes_)}),
      pen_(loop, std::bind_front(&Node::submit, &node_), config.history, config.history_key,
           [](std::string_view trouble) { spdlog::error("the history is not being written: {}", trouble); }),
      restored_ends_(loop, node_, config.history, config.history_key),
      clients_(node_, store_, ledger_, streams_, directory_, shell_, scratch_,
               {boost::asio::ip::host_name(), config.places, config.farm_tmp != nullptr}),
      history_reader_(loop, node_, clients_.sessions(), config.history),
      farm_(clients_.sessions(), std::bind_front(&MembershipThread::set_setting, &membership)),
      agent_reports_(node_, agents_, files_, clients_.jobs().stalls()),
      census_(node_, agents_, std::bind_front(&Streams::homes_of_files, &streams_)) {
  if (config.heeds_ties) files_.is_in_local_place = std::bind_front(&ties::Places::is_local, config.places);
  if (config.heeds_ties)
    agents_.on_started([this](agent::AgentLink& link) {
      const Roster& roster = node_.roster();
      on_new_agent();
      const auto nodes_here = std::ranges::count(roster.view().members, roster.machine(), &Member::machine);
      link.send(
          files::ShareMounts{declarations_for(link.job()), nodes_here > 1, agents_.covered_for(link.job())});
      std::erase_if(greeted_, [](const auto& earlier) { return earlier.expired(); });
      greeted_.push_back(link.weak_from_this());
    });
  if (!config.heeds_ties)
    stream_locks_.emplace(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(),
                          files_);
  if (config.heeds_ties) {
    agents_.covered_for = std::bind_front(&ties::Homeward::covered_for, &locality_->homeward());
    keep_disks_through_drains(node_, ledger_, locality_->homeward());
  }
  ledger_.on_leader_lost(
      [this](JobId job) { farm_.events().tell_of_leaders_end(job, no_node, Status::node_failure()); });
  ledger_.on_orphans_lost([this](JobId job, NodeId node) { farm_.events().tell_of_loss({}, job, node); });
  likeness_.comparer().log().on_state = [this](JobId job, ModelLogState state) {
    ledger_.amend({.id = job, .model_log = state});
  };
  programs_.hooks().likeness = &likeness_;
  programs_.allow_cutting(config.reconnects);
  programs_.name_cluster(config.name_of_cluster);
  if (config.farm_tmp) {
    agents_.give_farm_tmp(config.farm_tmp->space.get(), config.name_of_cluster);
    own_folders_ = std::make_unique<OwnFolders>(node_.timers(), ledger_, config.name_of_cluster);
    locality_->may_have_shared_memory =
        std::bind_front(&OwnFolders::may_have_shared_memory, own_folders_.get());
  } else {
    tape_sweeper_ = make_tape_sweeper(node_.roster(), node_.timers(), ledger_, config.name_of_cluster);
  }
  node_.room().name_devices(config.devices);
  node_.room().hooks().are_programs_held_up = [this](JobId job) { return agents_.permits().is_in_line(job); };
  node_.room().hooks().flush = std::bind_front(&Services::flush_writes_of, this);
  node_.room().hooks().waits_for_files = std::bind_front(&AgentReports::is_program_stalled, &agent_reports_);
  if (config.heeds_ties)
    programs_.hooks().ending = std::bind_front(&KilledWrites::on_leaving, &killed_writes_);
  if (config.heeds_ties)
    keepers_.hooks().ending = std::bind_front(&KilledWrites::on_leaving, &killed_writes_);
  node_.room().kept_holds().await_last_attempt = std::bind_front(await_last_attempt, std::ref(ledger_));
  keepers_.hooks().started = [this] { on_new_agent(); };
  clients_.jobs().gate().add(std::bind_front(&KilledWrites::bar_to, &killed_writes_));
  killed_writes_.directory_of = [](const JobRecord& job) {
    const std::optional<JobPlan> plan = decode_stored_plan(job.plan);
    return plan ? std::optional(plan->request.launch.directory) : std::nullopt;
  };
  farm_.answer_for(folders);
  farm_.edit_records_by(std::bind_front(&MembershipThread::edit_record, &membership));
  if (!config.history.empty()) {
    clients_.history().write_in(pen_, [&folders] {
      folders.review();
      return folders.can_write_history();
    });
  }
  sessions().limit_users(config.user_limits);
  clients_.jobs().provide(config.needs, config.folder_of_need, config.farm);
  clients_.jobs().check_rights(config.access);
  clients_.jobs().on_started = std::bind_front(&NativeHost::note_new_job, &programs_);
  clients_.jobs().start_agents_early([this](const Job& job) { std::ignore = agents_.of(job); });
  add_drain_duties(node_, streams_, ledger_, clients_.jobs());
  node_.balance().drain().add_duty(std::bind_front(&keeper::Keepers::drain_progress, &keepers_));
  node_.balance().drain().add_duty([this] {
    return balance::DrainProgress{scratch_.is_idle() ? "" : "ended jobs' scratch folders to be removed"};
  });
  node_.kernel().add_host(HostKind::shell, shell_);
}

mounts::Declarations Services::declarations_for(const Job& job) {
  const Roster& roster = node_.roster();
  return folders_.declarations(roster.find(roster.node_on(job.home, 0)), job.has_jury);
}

void Services::follow_folders() {
  const ViewNumber view = node_.roster().view().number;
  if (view == 0) return;
  for (const auto& [key, value] : folders_.news())
    membership_.set_setting(std::string(folder_prefix) + key, value, view);
  // `vp nodes` says whether this node takes work only once the farm acts on that.
  const bool is_heeded =
      node_.roster().find(node_.roster().here())->takes_work == (folders_.proof() != FolderProof::none);
  if (is_heeded && std::exchange(remark_, folders_.remark()) != folders_.remark())
    node_.submit([this] { directory_.remark(remark_); });
  if (std::exchange(folders_revision_, folders_.revision()) == folders_.revision()) return;
  node_.submit([this] {
    for (const auto& greeted : greeted_) {
      if (const auto link = greeted.lock())
        link->send(files::ShareFolders{declarations_for(link->job()).shared});
    }
  });
}

Services::~Services() { node_.kernel().destroy_pprocs(); }

void Services::extend_lease(Instant end) {
  agent_reports_.look_for_stalls(std::chrono::steady_clock::now());
  agents_.renew_lease(end.time_since_epoch());
  keepers_.renew_lease(end.time_since_epoch());
}

bool Services::flush_writes_of(JobId job, std::function<void()> done) {
  const auto flush_mounts = [this](JobId same, std::function<void()> then) {
    return config_.heeds_ties && flushes_.flush(same, std::move(then));
  };
  return keepers_.flush(flush_mounts, job, std::move(done));
}

void Services::look_at_mounts() {
  if (!config_.heeds_ties || !mount_changes_.take()) return;
  const OrErrno<os::Mounts> all = os::read_mounts();
  if (!all) {
    mount_changes_ = {};  // So that it is tried again.
    return;
  }
  const auto keeps_pages = [this](const mounts::Mount& mount) {
    return mounts::judge_as_counted(mount, config_.mounts).keeps_pages;
  };
  if (std::ranges::any_of(*all, keeps_pages)) agents_.keep_spawner();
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
