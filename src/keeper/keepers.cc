#include "keeper/keepers.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/wait_group.h"
#include "keeper/doors.h"
#include "keeper/kept_frame.h"
#include "mounts/cache_time.h"
#include "os/self.h"
#include "room/default_needs.h"
#include "room/kept_holds.h"
#include "spawner/become.h"
#include "spawner/keepers_roll.h"

namespace vproc::keeper {
namespace {

constexpr Duration patience_with_greetings = 1s;
constexpr Duration reports_period = 10ms;  // Nothing announces that an exit has been acknowledged.

os::Fd open_folder(const std::filesystem::path& path) {
  return os::Fd(open(path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

room::KeptHolds::Found as_found(const Report& report) {
  const Booking& booking = *report.booking;
  room::Demand demand{.job = booking.job,
                      .user = booking.user,
                      .need = {.cores = booking.cores,
                               .memory = booking.memory,
                               .counts = booking.counts,
                               .devices = room::count_devices(booking.devices)},
                      .account = booking.account,
                      .allows_eviction = booking.allows_eviction,
                      .is_attempt = true};
  return {
      booking.hold,      {booking.need, booking.job, booking.user, booking.jobs_attempt, booking.receipts},
      std::move(demand), booking.devices,
      report.ran,        Keeping{booking.patience}.patience_after(report.ran)};
}

}  // namespace

Keepers::Keepers(boost::asio::io_context& loop, Node& node, Streams& streams, likeness::Likeness& likeness,
                 Machine machine)
    : loop_(loop),
      node_(node),
      streams_(streams),
      likeness_(likeness),
      machine_(std::move(machine)),
      reports_timer_(node.timers(), [this] { review_reports(); }) {
  node.room().kept_holds().end = [this](HoldId hold) {
    const auto found = unattended_.find(hold);
    if (found == unattended_.end()) return;
    found->second->order.is_to_end = true;
    found->second->send();
  };
  node.room().kept_holds().allow_for_lease(machine_.lease);
  find_earlier();
}

// A keeper that does not say what room its frame has cannot be left to hold it.
void Keepers::find_earlier() {
  const os::Fd doors = open_folder(machine_.doors);
  std::vector<std::unique_ptr<Link>> links;
  for (const pid_t keeper : spawner::keepers_in(machine_.doors)) {
    if (os::Fd socket = knock(doors.get(), keeper)) {
      links.push_back(std::make_unique<Link>(loop_, std::bind_front(&Node::submit, &node_), std::move(socket),
                                             os::Fd(static_cast<int>(syscall(SYS_pidfd_open, keeper, 0))),
                                             machine_.lifeline));
    }
  }
  const auto limit = std::chrono::steady_clock::now() + patience_with_greetings;
  for (std::unique_ptr<Link>& link : links) {
    if (!link->await_greeting(limit)) {
      link->kill_keeper();
      continue;
    }
    const HoldId hold = link->report().booking->hold;
    node_.room().kept_holds().add_found(as_found(link->report()));
    link->listen();
    link->on_news = [this, hold] { review_unattended(hold); };
    unattended_[hold] = std::move(link);
  }
}

OrErrno<std::unique_ptr<Pproc>> Keepers::launch(Program program) {
  return std::make_unique<KeptFrame>(*this, std::move(program));
}

OrErrno<std::unique_ptr<Link>> Keepers::start_keeper(const Vproc& attempt, Command command) {
  const Job& job = attempt.job();
  const HoldId id = Kernel::tenancy_of(attempt)->hold;
  const room::Hold& hold = *node_.room().holds().find(id);
  Start start{machine_.setting_for(job),
              std::move(command),
              {job.id, job.uid, job.account, attempt.ppid(), id, hold.demand.need.cores, hold.amount.memory,
               hold.demand.need.counts, hold.devices, hold.demand.allows_eviction, job.attempt,
               room::KeptHolds::claimant_of(attempt).receipts,
               Kernel::tenancy_of(attempt)->leases.front().terms.keeping->patience}};
  // Since Linux 6.14 the frame's PID namespace has a pid_max of its own.
  start.setting.most_processes = spawner::process_limit_of(start.setting);
  std::set<std::string> held;
  for (const auto& [name, count] : hold.demand.need.counts) held.insert(name);
  for (const auto& [program, options] : job.needs) {
    if (room::options_to_ask(options, &held)) start.unlicensed.push_back(program);
  }
  if (machine_.places)
    start.files = {machine_.mounts_for(job), *machine_.places, !likeness_.comparer().is_beyond_doubt(job),
                   !likeness_.comparer().tags_that_count(attempt).empty()};

  std::error_code ignored;
  std::filesystem::create_directories(machine_.doors.parent_path(), ignored);
  mkdir(machine_.doors.c_str(), S_IRWXU);
  const os::Fd doors = open_folder(machine_.doors), file(memfd_create("start", MFD_CLOEXEC));
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  const std::string bytes = encode(start);
  if (!doors || !file || !ours || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return tl::unexpected(errno);
  auto process = os::execute_self(loop_, spawner::keeper_name,
                                  {theirs.get(), file.get(), doors.get(), machine_.farm_tmp});
  if (!process) return tl::unexpected(process.error() == EAGAIN ? out_of_processes : process.error());
  auto link = std::make_unique<Link>(loop_, std::bind_front(&Node::submit, &node_), std::move(ours),
                                     std::move(*process), machine_.lifeline);
  link->listen();
  return link;
}

std::unique_ptr<Link> Keepers::take_unattended(HoldId hold) {
  const auto found = unattended_.find(hold);
  if (found == unattended_.end() || found->second->order.is_to_end) return nullptr;
  return std::move(unattended_.extract(found).mapped());
}

void Keepers::add_unattended(HoldId hold, std::unique_ptr<Link> link) {
  link->on_news = [this, hold] { review_unattended(hold); };
  unattended_[hold] = std::move(link);
  review_unattended(hold);
}

// A frame that has ended by itself keeps its status for the next attempt.
void Keepers::review_unattended(HoldId hold) {
  const Link& link = *unattended_.at(hold);
  if (!link.is_lost() && !(link.order.is_to_end && link.is_over())) return;
  unattended_.erase(hold);
  unreported_.erase(hold);
  node_.room().kept_holds().on_ended(hold);
  const auto ended = ending_.extract(hold);
  if (!ended) return;
  for (const std::function<void()>& done : ended.mapped().flushes) node_.submit(lifetime_.guard(done));
}

void Keepers::note_ending(HoldId hold, JobId job) { ending_.try_emplace(hold, Ending{job}); }

bool Keepers::flush(const Flush& others, JobId job, std::function<void()> done) {
  const auto is_jobs = [job](const auto& entry) { return entry.second.job == job; };
  if (std::ranges::none_of(ending_, is_jobs)) return others(job, std::move(done));
  const WaitGroup all(std::move(done));
  for (auto& entry : ending_) {
    if (is_jobs(entry)) entry.second.flushes.emplace_back(all.add());
  }
  if (const auto step = all.add(); !others(job, step)) step();
  all.close();
  return true;
}

// If this node died before the need's had the status, the next attempt would find it with the keeper.
void Keepers::end_once_reported(HoldId hold, Pid attempt) {
  if (!unattended_.contains(hold)) return;
  unreported_[hold] = attempt;
  reports_timer_.set_within(reports_period);
}

void Keepers::review_reports() {
  for (const auto& [hold, attempt] : std::map(unreported_)) {
    if (node_.kernel().find(attempt) != nullptr || node_.kernel().is_reporting_exit(attempt)) continue;
    Link& link = *unattended_.at(hold);
    link.order.is_to_end = true;
    link.send();
    review_unattended(hold);
  }
  if (!unreported_.empty()) reports_timer_.set(reports_period);
}

balance::DrainProgress Keepers::drain_progress() const {
  balance::DrainProgress progress;
  for (const HoldId hold : node_.room().kept_holds().frozen()) {
    if (node_.room().kept_holds().is_unclaimed(hold))
      return {.waiting_for = "kept frames to be claimed or ended"};
    progress.stuck.push_back(fmt::format("a kept frame of job {}, which is frozen until its need goes on",
                                         node_.room().holds().find(hold)->demand.job.number));
  }
  // As for any killed program, unsent writes keep no drain waiting: the warden and KilledWrites see to those.
  const auto is_ending = [this](const auto& entry) {
    return entry.second->order.is_to_end && node_.room().holds().find(entry.first) != nullptr;
  };
  const bool will_be_evicted = !progress.stuck.empty() && node_.balance().deadline().is_set();
  if (will_be_evicted || !unreported_.empty() || std::ranges::any_of(unattended_, is_ending))
    progress.waiting_for = "kept frames to end";
  return progress;
}

Duration Keepers::cache_time() {
  if (!machine_.places || !mount_changes_.take()) return cache_time_;
  const OrErrno<os::Mounts> all = os::read_mounts();
  if (!all) mount_changes_ = {};  // So that it is tried again.
  cache_time_ = all ? mounts::longest_cache_time(*all, machine_.mounts) : mounts::usual_cache_time;
  return cache_time_;
}

void Keepers::renew_lease(Duration end) {
  lease_end_ = end;
  if (!has_any()) return;
  for (KeptFrame* frame : attended_) frame->renew_lease();
  for (const auto& [hold, link] : unattended_) {
    link->order.lease_end = end;
    link->send();
  }
  node_.submit(lifetime_.guard([this] {
    node_.room().kept_holds().vouch();
    attend_all();
  }));
}

void Keepers::set_all_aside() {
  is_stopping_ = true;
  node_.room().kept_holds().leave_all_to_next_life();
  attend_all();
}

void Keepers::attend_all() {
  for (KeptFrame* frame : attended_) frame->attend();
}

std::optional<std::vector<pid_t>> Keepers::claimed() const {
  std::vector<pid_t> keepers;
  for (const auto& [hold, link] : unattended_) {
    if (link->order.is_to_end || unreported_.contains(hold) ||
        node_.room().kept_holds().is_left_to_heir(hold))
      continue;
    if (!node_.room().kept_holds().is_claimed(hold)) return std::nullopt;
    // Others may have appended meanwhile, and its unsent lines would land on theirs.
    if (std::ranges::none_of(link->report().shared_files, &SharedFile::is_log))
      keepers.push_back(link->report().keeper);
  }
  return keepers;
}

Duration Keepers::longest_patience() const {
  Duration longest{};
  for (const KeptFrame* frame : attended_) longest = std::max(longest, frame->patience());
  for (const auto& [hold, link] : unattended_) {
    if (link->report().booking) longest = std::max(longest, as_found(link->report()).patience);
  }
  return longest;
}

std::map<pid_t, JobId> Keepers::jobs() const {
  std::map<pid_t, JobId> jobs;
  for (const KeptFrame* frame : attended_) jobs[frame->keeper()] = frame->job();
  return jobs;
}

}  // namespace vproc::keeper
