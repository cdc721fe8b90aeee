#include "streams/home/logs.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/callbacks.h"
#include "streams/home/reopening.h"

namespace vproc::streams {
namespace {

constexpr Duration sweep_interval = 250ms;
constexpr int most_misses = 3;
// Of a job's logs here that only its real programs may have. Its agent is asked whether they still have the
// rest.
constexpr std::size_t most_lent_unasked = 1 << 12;
constexpr std::size_t most_borrowers =
    64;  // Of one log, before those that have no programs here are dropped.

constexpr std::size_t most_takers = 64;

// The entry for that file, under any of its names.
template <class Table>
auto find_file(Table& table, const LogName& name) {
  const auto last = table.upper_bound({name.inode, UINT64_MAX, UINT64_MAX});
  const auto found = std::find_if(table.lower_bound({name.inode}), last,
                                  [&](const auto& entry) { return entry.first.may_be(name); });
  return found == last ? table.end() : found;
}

// The opening's copy of the job goes wherever it does.
void forget_client(OpenFile& log) { log.job.clients_files = {}; }

}  // namespace

Notice risk_to_appends(std::string_view path, int error) {
  return {
      fmt::format("appends to {} from two machines may overwrite each other, since one machine could not "
                  "make them all: {}",
                  path, describe_errno(error))};
}

// A message from an earlier view is dropped, since the claim is repeated in the new one.
struct Logs::Claim {
  static constexpr std::string_view name = "ClaimLog";
  ViewNumber view = 0;
  Key key;
  JobId job;
  bool is_kept = false;  // By the sender, since an earlier view.
  bool is_keen = false;  // The sender would gain much by being the keeper.
};
struct Logs::Keeper {
  static constexpr std::string_view name = "KeeperOfLog";
  Claim claim;
  NodeId node{};
};
struct Logs::Withdraw {
  static constexpr std::string_view name = "WithdrawLog";
  Key key;
};

// A keen claim, or one for another job, goes by way of the keeper, so that one which has no more use for the
// log does not get it. That one sends the query back.
struct Logs::Query {
  static constexpr std::string_view name = "QueryKeeperOfLog";
  Claim claim;
  Incarnation asker;
  Key kept;  // The keeper's name for the log.
  bool is_returned = false;
};

Logs::Logs(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes, Handover& handover,
           FileSystem& files, Hooks hooks)
    : roster_(roster),
      post_(post),
      barrier_(barrier),
      homes_(homes),
      handover_(handover),
      files_(files),
      hooks_(std::move(hooks)),
      sweep_timer_(timers, [this] { sweep(); }),
      retry_timer_(timers, [this] {
        for (const auto& [key, id] : std::exchange(put_off_, {})) seek(key, id);
        for (const Token ticket : std::exchange(unsure_watches_, {})) give_up_watch(ticket);
      }) {
  listen_for_watches();
  homes.gather_log = std::bind_front(&Logs::gather, this);
  homes.keeps_log = std::bind_front(&Logs::keeps, this);
  homes.heed_client = std::bind_front(&Logs::heed_client, this);
  homes.return_log = std::bind_front(&Logs::give_back, this);
  post.on<Claim>([this](Incarnation from, const Claim& claim) { answer(from, claim); });
  post.on<Keeper>([this](Incarnation, const Keeper& keeper) { on(keeper); });
  post.on<Query>([this](Incarnation, const Query& query) { on(query); });
  post.on<Withdraw>([this](Incarnation from, const Withdraw& withdrawal) {
    const auto entry = table_.find(withdrawal.key);
    if (entry != table_.end() && entry->second.keeper == from.node) table_.erase(entry);
  });
  roster.on_change([this](const ViewChange& change) {
    review_tenure(change);
    start_view();
  });
  barrier.add_participant([this](Barrier::Done done) {
    on_recovered_ = std::move(done);
    finish_recovery();
  });
}

NodeId Logs::registrar_of(const Key& key) const {
  const std::vector<NodeId>& seats = tenure_.coordinators;
  return seats[key.inode % seats.size()];
}

Logs::Kept* Logs::find_claimed(const Key& key) {
  const auto kept = kept_.find(key);
  return kept == kept_.end() || kept->second.is_unclaimed ? nullptr : &kept->second;
}

void Logs::gather(const std::shared_ptr<Home>& home) {
  if (!hooks_.are_machines_apart() || !home->has_regular_file() || home->open->is_for_lock) return;
  home->open->seeks_keeper = true;
  home->open->file->locate(
      lifetime_.guard([this, weak = std::weak_ptr(home)](const OrErrno<FilePlace>& place) {
        const auto log = weak.lock();
        if (log == nullptr) return;
        homes_.deputies().check_flush(*log, place);
        if (!place || files_.is_local(place->path) || is_kernels_file(place->path)) return settle_here(*log);
        log->open->log_name = place->log;
        seek(place->log, log->id);
      }));
}

void Logs::seek(const Key& key, const StreamId& id) {
  const auto home = homes_.find(id);
  if (home == nullptr || !home->open || !home->open->seeks_keeper) return;
  if (Kept* kept = find_claimed(key)) return join(home, *kept);
  ask_registrar(key, {home->open->job.id, id});
}

void Logs::seek_for_program(const Key& key, JobId job, Found done) {
  Kept* kept = find_claimed(key);
  if (kept == nullptr) return ask_registrar(key, {job, std::move(done)});
  kept->is_idle = false;
  kept->last_use = ++uses_;
  kept->use->borrowers.insert(job);
  done(true);
}

void Logs::ask_registrar(const Key& key, Seeker seeker) {
  std::vector<Seeker>& seekers = seekers_[key];
  seekers.push_back(std::move(seeker));
  if (seekers.size() == 1) claim(key, seekers.front());
}

// A real program elsewhere than at the keeper needs a proxy, and may not be able to have one. A home that has
// moved may have come for the sake of such a program.
void Logs::claim(const Key& key, const Seeker& seeker) {
  const auto* id = std::get_if<StreamId>(&seeker.who);
  const auto home = id != nullptr ? homes_.find(*id) : nullptr;
  post_.send(registrar_of(key), Claim{.view = roster_.view().number,
                                      .key = key,
                                      .job = seeker.job,
                                      .is_keen = home == nullptr || home->moves != 0});
}

// The file may have been opened here before an earlier keeper's last append. Locating it finds its size anew.
void Logs::join(const std::shared_ptr<Home>& home, Kept& kept) {
  kept.is_idle = false;
  kept.last_use = ++uses_;
  if (home->open->record.is_lent) kept.use->borrowers.insert(home->open->job.id);
  home->open->log = kept.use;
  if (kept.use->takers.contains(home->open->job.id)) forget_client(*home->open);
  home->open->file->locate(
      lifetime_.guard([this, weak = std::weak_ptr(home)](const OrErrno<FilePlace>& place) {
        const auto log = weak.lock();
        if (log == nullptr) return;
        homes_.deputies().check_flush(*log, place);
        settle_here(*log);
      }));
}

void Logs::seek_soon(const Key& key, const StreamId& id) {
  put_off_.emplace_back(key, id);
  retry_timer_.set_within(retry_interval);
}

void Logs::answer(Incarnation asker, const Claim& claim) {
  if (claim.view < tenure_.since || !roster_.is_alive(asker)) return;
  // A muster may count the keeper's answer for an earlier view than this.
  if (claim.is_kept) table_.try_emplace(claim.key, Listing{asker.node});
  if (claim.view != roster_.view().number) return;
  if (claim.is_kept) return post_.send(asker, Keeper{claim, asker.node});
  if (awaits_whole_table([this, asker, claim] { answer(asker, claim); })) return;
  const auto [name, listed] = find_or_list(asker.node, claim);
  if ((listed.job != claim.job || claim.is_keen) && listed.keeper != asker.node)
    return post_.send(listed.keeper, Query{claim, asker, name});
  if (listed.keeper != asker.node) return post_.send(asker, Keeper{claim, listed.keeper});
  recall_watches(claim.key.inode, [this, asker, claim] { post_.send(asker, Keeper{claim, asker.node}); });
}

bool Logs::awaits_whole_table(std::function<void()> again) {
  if (barrier_.musters().is_over(tenure_.since)) return false;
  deferred_.push_back(std::move(again));
  if (deferred_.size() > 1) return true;
  barrier_.musters().await(tenure_.since, lifetime_.guard([this] {
    for (const auto& answer_now : std::exchange(deferred_, {})) answer_now();
  }));
  return true;
}

// Invariant: all the listed names of one file have the same keeper.
std::pair<Logs::Key, Logs::Listing> Logs::find_or_list(NodeId asker, const Claim& claim) {
  const auto listed = find_file(table_, claim.key);
  if (listed != table_.end() && listed->second.keeper != asker) return *listed;
  return *table_.try_emplace(claim.key, Listing{asker, claim.job}).first;
}

void Logs::on(const Query& query) {
  if (query.claim.view != roster_.view().number) return;
  if (query.is_returned) return answer(query.asker, query.claim);
  const auto kept = kept_.find(query.kept);
  const bool is_in_use = kept != kept_.end() && (kept->second.use.use_count() > 1 ||
                                                 is_lent(kept->second, homes_.jobs_with_programs()));
  // If we have asked too, the answer that makes us the keeper may still be on its way.
  if (is_in_use || seekers_.contains(query.kept))
    return post_.send(query.asker, Keeper{query.claim, roster_.here()});
  withdraw(query.kept);
  post_.send(registrar_of(query.kept), Query{query.claim, query.asker, query.kept, /*is_returned=*/true});
}

void Logs::on(const Keeper& keeper) {
  const Key& key = keeper.claim.key;
  if (keeper.claim.view != roster_.view().number) return;
  if (keeper.claim.is_kept) {
    --unlisted_;
    return finish_recovery();
  }
  if (keeper.node == roster_.here()) {
    kept_[key].is_unclaimed = false;
    sweep_timer_.set_within(sweep_interval);
  }
  const std::vector<Seeker> seekers = std::exchange(seekers_[key], {});
  seekers_.erase(key);
  const bool is_here = keeper.node == roster_.here();
  const auto for_home = [&](const StreamId& id) {
    if (is_here) return seek(key, id);
    const auto home = homes_.find(id);
    if (home != nullptr && home->open && home->open->seeks_keeper) send(key, home, keeper.node);
  };
  for (const Seeker& seeker : seekers) {
    const auto for_program = [&](const Found& done) {
      is_here ? seek_for_program(key, seeker.job, done) : done(false);
    };
    std::visit(Overloaded{for_home, for_program}, seeker.who);
  }
}

// The keeper may have given the log up meanwhile. But a home that arrives asks again.
void Logs::send(const Key& key, const std::shared_ptr<Home>& home, NodeId keeper, int misses) {
  const auto if_refused = [=, this, id = home->id] {
    const auto log = homes_.find(id);
    if (log == nullptr) return;
    const int error = std::exchange(log->open->immovable, 0);
    if (error == 0 || error == EAGAIN) return seek_soon(key, id);
    // It may have been renamed on its way, and each offer has its latest name.
    if ((error == ENOENT || error == ESTALE) && misses < most_misses)
      return send(key, log, keeper, misses + 1);
    keep_apart(log, error);
  };
  if (!handover_.send_file(home, keeper, if_refused)) seek_soon(key, home->id);
}

// A file that the keeper cannot find may have been removed, or may only share a number with the keeper's. But
// if its name no longer leads to it here either, it has been renamed.
void Logs::keep_apart(const std::shared_ptr<Home>& home, int error) {
  const std::function<void(bool)> conclude =
      lifetime_.guard([this, error, weak = std::weak_ptr(home)](bool is_at_risk) {
        const auto log = weak.lock();
        if (log == nullptr) return;
        if (is_at_risk) hooks_.notify(log->open->job.id, risk_to_appends(log->open->path, error));
        settle_here(*log);
      });
  if (error != ENOENT && error != ESTALE) return conclude(true);
  home->open->file->locate(
      lifetime_.guard([this, conclude, weak = std::weak_ptr(home)](const OrErrno<FilePlace>& place) {
        const auto log = weak.lock();
        if (log == nullptr) return;
        homes_.deputies().check_flush(*log, place);
        if (!place) return conclude(false);
        reopen(files_, log->open->job, *place,
               [conclude](const OrErrno<std::shared_ptr<File>>& again) { conclude(!again); });
      }));
}

// A lock must not be lost with a node that has nothing to do with its holder, as after `exec 9>>lock`. See
// LockedLogs for what it then appends.
bool Logs::give_back(const std::shared_ptr<Home>& home, Incarnation locker, std::function<void()> again) {
  OpenFile& open = *home->open;
  if (locker == roster_.self() || home->holders.in.size() != 1 || open.is_locked || open.record.is_lent ||
      std::exchange(open.is_for_lock, true))
    return false;
  return handover_.send_file(home, locker.node, std::move(again));
}

bool Logs::may_be_clients(const Job& job, const Key& key) const {
  const auto kept = kept_.find(key);
  return clients_descriptor_of(job, key) != 0 &&
         (kept == kept_.end() || !kept->second.use->takers.contains(job.id));
}

bool Logs::heed_client(const std::shared_ptr<Home>& home, const Request& request,
                       const std::function<void(Answer)>& give) {
  OpenFile& log = *home->open;
  const auto* call = std::get_if<FileCall>(&request.operation);
  const bool takes_appends = call != nullptr && call->kind == FileCall::Kind::take_appends;
  if (takes_appends && log.log != nullptr) {
    if (log.log->takers.size() == most_takers) log.log->takers.clear();
    log.log->takers.insert(log.job.id);
  }
  if (takes_appends || request.clients_log == ClientsLog::is_not) forget_client(log);
  const bool is_append = adds_bytes(request.operation);
  if (!is_append && request.clients_log != ClientsLog::has_appended) return false;
  find_size_anew(home);
  if (request.clients_log == ClientsLog::is_not) return false;
  if (!is_append) {
    warn_other_jobs(log);
    return false;
  }
  const auto descriptor = static_cast<std::uint64_t>(clients_descriptor_of(log.job, log.log_name));
  describe(home, [give, descriptor](const OrErrno<OpenFileStatus>& status) {
    give(status ? Answer{maybe_clients_log, descriptor, encode(*status)} : Answer{.error = status.error()});
  });
  return true;
}

// And its last change, before any later call on it.
void Logs::find_size_anew(const std::shared_ptr<Home>& home, std::function<void()> then) {
  home->open->file->locate(lifetime_.guard(
      [this, weak = std::weak_ptr(home), then = std::move(then)](const OrErrno<FilePlace>& place) {
        if (const auto still_open = weak.lock()) homes_.deputies().check_flush(*still_open, place);
        then();
      }));
}

// For a client to compare with its own file. The size may count real programs' writes that the server has not
// seen, so those are flushed before it is given out.
void Logs::describe(const std::shared_ptr<Home>& home, const FileCallback<OpenFileStatus>& done) {
  home->open->file->call(
      {FileCall::Kind::describe},
      lifetime_.guard([this, done, weak = std::weak_ptr(home)](const OrErrno<std::string>& bytes) {
        if (!bytes) return done(tl::unexpected(bytes.error()));
        const auto give = [done, status = decode<OpenFileStatus>(*bytes).value_or(OpenFileStatus{})] {
          done(status);
        };
        const auto log = weak.lock();
        log != nullptr && log->has_regular_file() ? find_size_anew(log, give) : give();
      }));
}

// A client appends only for its own job.
void Logs::warn_other_jobs(const OpenFile& log) {
  if (log.log == nullptr) return;
  absl::btree_set<JobId> jobs =
      log.log->borrowers.empty() ? absl::btree_set<JobId>() : homes_.jobs_with_programs();
  absl::erase_if(jobs, [&](JobId job) { return !log.log->borrowers.contains(job); });
  for (const auto& [id, home] : homes_.all()) {
    if (home->open && home->open->log == log.log) jobs.insert(home->open->job.id);
  }
  if (jobs.size() < 2) return;
  const Notice risk{
      fmt::format("two jobs' appends to {} may overwrite each other, since one job's vp run writes that file "
                  "itself: give it to vp run with >>, by the path that it has on the farm",
                  log.path)};
  for (const JobId job : jobs) hooks_.notify(job, risk);
}

void Logs::settle_here(Home& home) {
  home.open->seeks_keeper = false;
  if (!home.moving_to) homes_.resume(home);
}

// For a node that takes no work, and is offered an opening. If it can, it sends its own openings to the asker
// instead, and gives the log up once they have all left.
bool Logs::keeps(const Key& key, NodeId asker) {
  const auto kept = find_file(kept_, key);
  if (kept == kept_.end()) return false;
  const absl::btree_set<JobId> jobs = homes_.jobs_with_programs();
  if (!roster_.is_open(asker) || is_lent(kept->second, jobs)) return true;
  std::vector<std::shared_ptr<Home>> openings;
  for (const auto& [id, home] : homes_.all()) {
    if (!home->open || home->open->log != kept->second.use) continue;
    if (jobs.contains(home->open->job.id)) return true;
    if (home->open->immovable != 0 && home->open->immovable != EAGAIN) return true;
    openings.push_back(home);
  }
  if (openings.empty()) withdraw(Key(kept->first));
  for (const std::shared_ptr<Home>& home : openings) handover_.send_file(home, asker, [] {});
  return false;
}

bool Logs::is_lent(const Kept& kept, const absl::btree_set<JobId>& jobs_with_programs) {
  return std::ranges::any_of(kept.use->borrowers,
                             [&](JobId job) { return jobs_with_programs.contains(job); });
}

// A withdrawal would undo a claim that is under way, whose answer would still make us the keeper.
void Logs::withdraw(const Key& key) {
  kept_.erase(key);
  if (!seekers_.contains(key)) post_.send(registrar_of(key), Withdraw{key});
}

// A real program that was given the kernel's descriptor is not counted as a holder.
void Logs::sweep() {
  std::optional<absl::btree_set<JobId>> jobs;
  absl::btree_map<JobId, std::size_t> lent;
  absl::btree_map<JobId, std::vector<Key>> doubted;
  std::vector<Key> unused;
  for (auto& [key, kept] : kept_) {
    absl::btree_set<JobId>& borrowers = kept.use->borrowers;
    if (kept.use.use_count() > 1 && borrowers.size() <= most_borrowers) continue;
    if (!borrowers.empty() && !jobs) jobs = homes_.jobs_with_programs();
    if (borrowers.size() > most_borrowers)
      absl::erase_if(borrowers, [&](JobId job) { return !jobs->contains(job); });
    if (kept.use.use_count() > 1) continue;
    for (const JobId job : borrowers) {
      if (jobs->contains(job) && ++lent[job] > most_lent_unasked) doubted[job].push_back(key);
    }
    if (!borrowers.empty() && is_lent(kept, *jobs)) continue;
    if (std::exchange(kept.is_idle, true)) unused.push_back(key);
  }
  for (const Key& key : unused) withdraw(key);
  if (!kept_.empty()) sweep_timer_.set(sweep_interval);
  for (auto& [job, keys] : doubted) {
    if (!asked_borrowers_.insert(job).second) continue;
    std::ranges::rotate(keys, keys.begin() + static_cast<std::ptrdiff_t>(++inquiries_ % keys.size()));
    keys.resize(std::min(keys.size(), most_lent_unasked));
    ask_borrower(job, std::make_shared<std::vector<Key>>(std::move(keys)));
  }
}

// About one log after another, until one is still in use. A program has its descriptor before it seeks the
// keeper, so an answer holds unless the log has been used here since the question.
void Logs::ask_borrower(JobId job, const std::shared_ptr<std::vector<Key>>& keys) {
  const auto next = keys->empty() ? kept_.end() : kept_.find(keys->back());
  if (next == kept_.end() || next->second.use.use_count() > 1) {
    asked_borrowers_.erase(job);
    return;
  }
  keys->pop_back();
  const auto hear = [this, job, keys, key = next->first,
                     last_use = next->second.last_use](const OrErrno<OpenFileStatus>& log) {
    const auto kept = kept_.find(key);
    if (log || log.error() != ENOENT) {
      keys->clear();
    } else if (kept != kept_.end() && kept->second.last_use == last_use) {
      kept->second.use->borrowers.erase(job);
    }
    ask_borrower(job, keys);
  };
  homes_.hooks->describe_log(job, next->first.inode, lifetime_.guard(hear));
}

// A keeper passes no log on without its registrar, so a dead one's logs are free at once.
void Logs::review_tenure(const ViewChange& change) {
  const View& view = roster_.view();
  std::vector<NodeId> seats = view.coordinators;
  std::erase_if(seats, [this](NodeId seat) { return !roster_.is_up(seat); });
  if (seats.empty()) seats = {view.members.front().node};
  const bool goes_on = view.number == tenure_.until + 1 && seats == tenure_.coordinators &&
                       std::ranges::none_of(seats, [&](NodeId seat) { return change.has_died(seat); });
  tenure_ = {std::move(seats), goes_on ? tenure_.since : view.number, view.number};
  absl::erase_if(table_, [&](const auto& entry) { return !goes_on || change.has_died(entry.second.keeper); });
  absl::erase_if(watchers_,
                 [&](const WatchName& name) { return !goes_on || !roster_.is_alive(name.second.node); });
  deferred_.clear();
  recalled_.clear();
}

void Logs::start_view() {
  on_recovered_ = nullptr;
  const ViewNumber view = roster_.view().number;
  unlisted_ = kept_.size();
  for (const auto& [key, kept] : kept_) post_.send(registrar_of(key), Claim{view, key, {}, true});
  for (const auto& [key, seekers] : seekers_) claim(key, seekers.front());
  repeat_watches();
}

void Logs::finish_recovery() {
  if (on_recovered_ && unlisted_ == 0) std::exchange(on_recovered_, nullptr)();
}

}  // namespace vproc::streams
