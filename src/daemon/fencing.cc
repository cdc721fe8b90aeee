#include "daemon/fencing.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "daemon/services.h"
#include "mounts/warden.h"
#include "spawner/farm_tmp.h"

namespace vproc {
namespace {

spawner::WardenLink::Post post_of_warden(const Config& config, int lifeline) {
  return {fmt::format("vproc_{}_{}", config.name_of_cluster, config.lasting_name),
          config.folder / fmt::format("warden-{}.lock", config.lasting_name), config.keepers_doors(),
          lifeline};
}

}  // namespace

void Fencing::await_former_life(const Config& config) {
  spawner::WardenLink::await_former_life(post_of_warden(config, -1));
}

Fencing::Fencing(boost::asio::io_context& loop, const Config& config, int lifeline)
    : config_(config),
      warden_(loop, post_of_warden(config, lifeline),
              {.let_programs_run_until =
                   [this](Instant end) {
                     if (services_ != nullptr) services_->extend_lease(end);
                   },
               .landed_late =
                   [this](const std::vector<spawner::WrittenFile>& files) {
                     untold_.insert(untold_.end(), files.begin(), files.end());
                   }}) {}

void Fencing::begin_life(Services& services, Instant lease_end) {
  services_ = &services;
  services.on_new_agent = [this] {
    if (!had_agents_ && warden_.has_warden()) renew();
  };
  extend_lease(lease_end);
}

// On a cluster of one machine, every attempt writes through the same cache.
void Fencing::extend_lease(Instant end) {
  if (services_ == nullptr) return;
  if (!config_.heeds_ties) return services_->extend_lease(end);
  lease_end_ = end;
  renew();
  if (!untold_.empty() && services_->is_ready()) tell_jobs();
}

void Fencing::renew() {
  had_agents_ = services_->agents().has_any() || services_->keepers().has_any();
  warden_.renew(lease_end_, had_agents_, config_.farm_tmp ? config_.farm_tmp->space.get() : -1);
  if (auto keepers = services_->keepers().claimed()) warden_.tell_claims({std::move(*keepers)});
}

void Fencing::on_verdict() {
  const Services* ended = std::exchange(services_, nullptr);
  if (ended == nullptr) return;
  if (ended->agents().has_any() || ended->keepers().has_any()) {
    lost_jobs_ = ended->agents().groups();
    lost_jobs_.merge(ended->keepers().jobs());
  }
  warden_.on_verdict({ended->keepers().longest_patience()});
}

void Fencing::on_stop() {
  services_ = nullptr;
  warden_.let_go();
}

// Receipts lapse by themselves, since a late write changes its file's time.
void Fencing::tell_jobs() {
  std::map<JobId, std::vector<std::string>> files;
  for (spawner::WrittenFile& file : std::exchange(untold_, {})) {
    if (const auto job = lost_jobs_.find(file.group); job != lost_jobs_.end())
      files[job->second].push_back(std::move(file.path));
  }
  Node& node = services_->node();
  node.submit([&node, files = std::move(files)] {
    for (const auto& [job, paths] : files) {
      const std::string text = fmt::format(
          "a machine could not be fenced, and may have written to {} of the job's files after its failure "
          "(its "
          "daemon's log has them all): {}",
          paths.size(), fmt::join(paths, ", "));
      node.kernel().add_notice(job,
                               {.text = text.substr(0, Notices::max_text), .nodes = {node.roster().here()}});
    }
  });
}

Duration Fencing::time_to_flush() const {
  return warden_.has_warden() ? mounts::Warden::longest_last_flush : 0s;
}

bool Fencing::is_stuck() {
  const bool is_now = warden_.is_stuck();
  if (std::exchange(was_stuck_, is_now) != is_now && is_now)
    spdlog::error("this node stays out of the cluster until its lost programs' writes to NFS are discarded");
  return is_now;
}

}  // namespace vproc
