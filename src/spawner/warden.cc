#include "spawner/warden.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "agent/orders.h"
#include "base/wire.h"
#include "mounts/nfs.h"
#include "mounts/warden.h"
#include "os/coverage.h"
#include "os/lifeline.h"
#include "os/self.h"
#include "spawner/debts.h"
#include "spawner/fence.h"
#include "spawner/keepers_roll.h"
#include "spawner/proc_text.h"

namespace vproc::spawner {
namespace {

using mounts::Warden;

constexpr Duration task_period = 10ms;
constexpr std::size_t most_named_bytes = 32 << 10;

Instant boot_time() { return Instant(os::boot_time()); }

bool is_spawner(pid_t process) { return has_name(process, agent::spawner_name); }

// On a thread, since the log may be behind the gate.
std::future<void> say(std::string line) {
  return on_thread([line = std::move(line)] { fmt::print(stderr, "vpd: {}\n", line); });
}

Devices find_unheld(const std::vector<pid_t>& ancestors, Devices devices) {
  for (const pid_t ancestor : ancestors) {
    for (const pid_t process : family_of(ancestor)) {
      for (const std::uint64_t held : devices_held_by(process, devices)) devices.erase(held);
    }
  }
  return devices;
}

void tell_daemon(const WardensNews& news) { os::send_parcel(daemons_fd, {encode(news)}); }

class RealMachine final : public Warden::Machine {
 public:
  explicit RealMachine(const Appointment& appointment)
      : doors_(appointment.keepers), gate_(appointment.gate) {}

  void serve(bool has_life_ended) {
    review_mounts();
    using enum Warden::Legacy;
    is_gate_set_ = gate_.exists();
    const Warden::Legacy legacy = has_life_ended ? gate_of_ended_life : gate_of_this_life;
    Warden warden(*this, is_gate_set_ ? legacy : none, boot_time());
    while (!warden.is_finished()) {
      std::optional<Duration> wait;
      if (const auto deadline = warden.next_deadline()) wait = std::max(*deadline - boot_time(), 0ns) + 1ms;
      if (task_.valid()) wait = std::min(wait.value_or(task_period), task_period);
      pollfd daemon{is_daemon_gone_ ? -1 : daemons_fd, POLLIN, 0};
      if (poll(&daemon, 1, wait ? static_cast<int>(*wait / 1ms) : -1) == 1) take_order(warden);
      if (task_.valid() && is_ready(task_)) {
        has_discard_failed_ = !task_.get();
        warden.on_done(boot_time());
      }
      warden.tick(boot_time());
    }
    if (last_words_.valid()) last_words_.wait_for(1s);
  }

 private:
  void take_order(Warden& warden) {
    os::Parcel parcel = os::receive_parcel(daemons_fd);
    const auto order = decode<WardensOrder>(parcel.bytes);
    if (!parcel.descriptors.empty())
      farm_tmp_ = std::make_shared<os::Fd>(std::move(parcel.descriptors.front()));
    review_mounts();
    is_daemon_gone_ = !order;
    if (!order) return warden.on_daemon_gone(boot_time());
    if (const auto* claims = std::get_if<Claims>(&*order))
      return warden.on_claims(debts_ == nullptr || debts_->are_owed_only_by(claims->keepers), boot_time());
    if (const auto* verdict = std::get_if<Verdict>(&*order)) {
      ++answers_owed_;
      return warden.on_verdict(verdict->patience, boot_time());
    }
    const auto* renewal = std::get_if<Renewal>(&*order);
    if (renewal == nullptr) return;
    has_agents_ = renewal->has_agents;
    warden.on_lease(Instant(renewal->lease_end), boot_time());
  }

  // One that has been detached or covered is forgotten once two searches have found no program to hold it.
  // A single search could miss a descriptor that passes to a new child.
  void review_mounts() {
    const Devices out_of_reach = review_nfs_mounts(mounts_, farm_tmp_);
    if (search_.valid() && !is_ready(search_)) return;
    Devices unheld = search_.valid() && debts_ == nullptr ? search_.get() : Devices();
    std::erase_if(unheld, [&](std::uint64_t device) { return !out_of_reach.contains(device); });
    forget_nfs_mounts(mounts_, unheld);
    search_ = {};
    if (out_of_reach.size() == unheld.size()) return;
    std::vector<pid_t> ancestors = keepers_in(doors_);
    std::ranges::copy(spawners(), std::back_inserter(ancestors));
    search_ = on_thread(
        [ancestors, out_of_reach] { return find_unheld(ancestors, find_unheld(ancestors, out_of_reach)); });
  }

  // They are no longer the daemon's children once it has died.
  const std::vector<pid_t>& spawners() {
    for (const pid_t child : is_daemon_gone_ ? std::vector<pid_t>() : children_of(daemon_)) {
      if (std::ranges::count(spawners_, child) == 0) spawners_.push_back(child);
    }
    std::erase_if(spawners_, std::not_fn(is_spawner));
    return spawners_;
  }

  bool has_programs() override {
    const bool has_children =
        std::ranges::any_of(spawners(), [](pid_t spawner) { return !children_of(spawner).empty(); });
    return !mounts_.empty() && (has_children || has_agents_ || !keepers_in(doors_).empty());
  }

  void set_gate(Duration left) {
    if (mounts_.empty()) return;
    const std::string trouble = gate_.set(ports_of(mounts_), left);
    is_gate_set_ |= trouble.empty();
    if (std::exchange(trouble_, trouble) != trouble && !trouble.empty())
      say("this machine cannot fence itself from its file servers, so a lost frame may write late: " +
          trouble);
  }
  void open_gate_until(Instant end) override { set_gate(end - boot_time()); }
  void shut_gate() override { set_gate(0s); }

  void remove_gate() override {
    if (!std::exchange(is_gate_set_, false)) return;
    if (const std::string trouble = gate_.remove(); !trouble.empty())
      last_words_ = say("this machine stays fenced from its file servers: " + trouble);
  }

  bool has_gate_held() override {
    const auto passes_by = [](const auto& entry) {
      return mounts::is_by_rdma(entry.second->mount()) || !entry.second->is_ours();
    };
    return trouble_.empty() && gate_.exists() && std::ranges::none_of(mounts_, passes_by);
  }

  void begin(Warden::Task task) override {
    abandon_task();
    has_discarded_ = task == Warden::Task::discard;
    if (!has_discarded_ || debts_ == nullptr)
      debts_ = std::make_shared<Debts>(spawners(), keepers_in(doors_), mounts_);
    if (has_discarded_) say("discarding what this node's programs had not yet sent to its file servers");
    task_ = on_thread([task, debts = debts_] {
      if (task == Warden::Task::discard) return debts->discard();
      if (task == Warden::Task::flush_frozen) debts->flush_frozen();
      if (task == Warden::Task::flush_killed) debts->flush_killed();
      return true;
    });
  }

  void abandon_task() override {
    if (debts_ != nullptr) debts_->abandon();
    task_ = {};
  }

  bool do_only_kept_frames_owe() override {
    const std::vector<pid_t> keepers = keepers_in(doors_);
    return !keepers.empty() && debts_->are_owed_only_by(keepers);
  }

  // The last to let go of a file may be kept waiting.
  void forget_debts() {
    if (debts_ != nullptr) on_thread([debts = std::exchange(debts_, nullptr)]() mutable { debts.reset(); });
  }

  void let_programs_run_until(Instant end) override {
    forget_debts();
    tell_daemon(MayRun{end.time_since_epoch()});
  }
  void let_programs_be_killed() override { tell_daemon(MayKill{}); }

  void let_death_be_told() override {
    if (lifeline_) os::Lifeline::remove_holder(lifeline_.get());
    lifeline_ = os::Fd();
  }

  void settle(bool may_have_leaked) override {
    Settled news;
    std::size_t bytes = 0;
    may_have_leaked |= std::exchange(has_discard_failed_, false);
    const bool names_files = may_have_leaked && debts_ != nullptr;
    for (WrittenFile& file : names_files ? debts_->written_files() : std::vector<WrittenFile>()) {
      last_words_ = say(fmt::format("a lost program's writes to {:?} may have landed late", file.path));
      bytes += file.path.size() + sizeof file;
      if (bytes < most_named_bytes) news.late.push_back(std::move(file));
    }
    if (std::exchange(has_discarded_, false)) {
      debts_->release_files();
      std::erase_if(mounts_, [](const auto& entry) { return !entry.second->is_open(); });  // To try again.
    }
    if (!task_.valid()) forget_debts();
    review_mounts();
    for (; answers_owed_ > 0; --answers_owed_) tell_daemon(std::exchange(news, {}));
  }

  const pid_t daemon_ = getppid();
  const std::string doors_;
  os::Fd lifeline_{wardens_lifeline_fd};
  Gate gate_;
  std::string trouble_;  // With the gate's last setting.
  std::shared_ptr<const os::Fd> farm_tmp_;
  NfsMounts mounts_;
  std::vector<pid_t> spawners_;
  std::shared_ptr<Debts> debts_;  // Since the programs last ran.
  std::future<Devices> search_;   // For the mounts that can be forgotten.
  std::future<bool> task_;
  std::future<void> last_words_;
  int answers_owed_ = 1;
  bool has_agents_ = false, is_daemon_gone_ = false, is_gate_set_ = false;
  bool has_discarded_ = false, has_discard_failed_ = false;
};

}  // namespace

void run_warden() {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  close_range(wardens_lock_fd + 1, ~0U, 0);
  prctl(PR_SET_NAME, warden_name.data());
  setpgid(0, 0);
  const auto order = decode<WardensOrder>(os::receive_parcel(daemons_fd).bytes);
  const auto* appointment = order ? std::get_if<Appointment>(&*order) : nullptr;
  if (appointment == nullptr || chdir("/") != 0 || flock(wardens_lock_fd, LOCK_EX) != 0) _exit(1);
  RealMachine machine(*appointment);
  machine.serve(appointment->has_life_ended);
  flock(wardens_lock_fd, LOCK_UN);  // Our exit may hang on a stalled mount.
  os::save_coverage();
  _exit(0);
}

}  // namespace vproc::spawner
