#include "ties/locks.h"

#include <algorithm>

namespace vproc::ties {
namespace {

constexpr Duration sweep_interval = 1s;
constexpr std::size_t most_idle_claims = 256, most_swept_at_once = 4096;
constexpr std::size_t bytes_per_claim = 1024;  // Besides its path, here and at the registrar.
constexpr Duration longest_turn = 500ms, demand_lifetime = 1s;
// Those who give way are let in for a moment in each such period, in case the holder is waiting for them.
constexpr Duration longest_giving_way = 60s;
constexpr int rounds_of_search = 3;
constexpr std::array modes{Locks::Mode::read, Locks::Mode::write, Locks::Mode::database, Locks::Mode::stream};

bool clash(Locks::Mode one, Locks::Mode other) {
  if (one >= Locks::Mode::database || other >= Locks::Mode::database) return one == other;
  return one == Locks::Mode::write || other == Locks::Mode::write;
}

local::TestLock for_agent(local::TestLock test) {
  test.asks_only_agent = true;
  return test;
}

bool shows_lock(const OrErrno<local::Reply>& test) {
  return !test || std::ranges::count(test->exist, 1) != 0;
}

}  // namespace

// A request or an answer from an earlier view is dropped, since the request is repeated in the new one.
struct Locks::Ask {
  static constexpr std::string_view name = "ClaimLock";
  ViewNumber view;
  std::uint64_t token;
  std::uint64_t
      grant;  // New at each repeat, or the withdrawal of a grant that was dropped could end the next.
  Key key;
  bool waits_its_turn = false;
};
struct Locks::Answer {
  static constexpr std::string_view name = "LockClaimed";
  enum class Kind : std::uint8_t { granted, held, ask_again };
  Ask ask;
  Kind kind;
  NodeId holder = no_node;
};
struct Locks::Recall {
  static constexpr std::string_view name = "RecallLockClaim";
  NodeId asker;
  Ask ask;
  Key key;
  std::uint64_t grant;
};
struct Locks::Withdraw {
  static constexpr std::string_view name = "WithdrawLockClaim";
  Key key;
  std::uint64_t grant;
};
struct Locks::Restate {
  static constexpr std::string_view name = "RestateLockClaim";
  ViewNumber view;
  Key key;
  std::uint64_t grant;
};
struct Locks::Restated {
  static constexpr std::string_view name = "LockClaimRestated";
  ViewNumber view;
};
struct Locks::AskIfPresent {
  static constexpr std::string_view name = "AskIfLockingJobIsPresent";
  ViewNumber neighbours_since;
  JobId job;
};
struct Locks::Present {
  static constexpr std::string_view name = "LockingJobIsPresent";
  ViewNumber neighbours_since;
  JobId job;
  bool is_present;
};

Locks::Locks(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
             Registrars& registrars, FileSystem& files)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      registrars_(registrars),
      files_(files),
      sweep_timer_(timers, [this] { sweep(); }) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) { on(from.node, ask); });
  post.on<Answer>([this](Incarnation, const Answer& answer) { on(answer); });
  post.on<Recall>([this](Incarnation, const Recall& recall) { on(recall); });
  post.on<Withdraw>([this](Incarnation from, const Withdraw& withdrawal) {
    auto& claimants = table_[withdrawal.key];
    const auto claimant = claimants.find(from.node);
    if (claimant != claimants.end() && claimant->second == withdrawal.grant) claimants.erase(claimant);
    if (claimants.empty()) table_.erase(withdrawal.key);
  });
  post.on<Restate>([this](Incarnation from, const Restate& claim) {
    if (claim.view < registrars_.tenure_for(Registrars::farm)) return;
    table_[claim.key][from.node] = claim.grant;
    post_.send(from, Restated{claim.view});
  });
  post.on<Restated>([this](Incarnation, const Restated& receipt) {
    if (receipt.view != roster_.view().number) return;
    --unconfirmed_;
    finish_recovery();
  });
  post.on<AskIfPresent>([this](Incarnation from, const AskIfPresent& ask) {
    post_.send(from, Present{ask.neighbours_since, ask.job, kernel_.has_processes(ask.job)});
  });
  post.on<Present>([this](Incarnation, const Present& answer) {
    const auto search = searches_.find(answer.job);
    if (answer.neighbours_since != neighbours_since_ || search == searches_.end()) return;
    --search->second.unanswered;
    if (answer.is_present) search->second.fruitless = 0;
  });
  roster.on_change([this](const ViewChange& change) { start_view(change); });
  barrier.add_participant([this](Barrier::Done done) {
    on_recovered_ = std::move(done);
    finish_recovery();
  });
}

NodeId Locks::registrar_for(const Key& key) const { return registrars_.of_path(key.name); }

void Locks::claim(const Vproc& process, const Sought& sought, Mode mode, Done done) {
  std::vector<Key> keys{{sought.thing.name, mode, process.job().id}};
  if (sought.file) keys.push_back({sought.file->name(), mode, process.job().id});
  claim_all(process, std::move(keys), sought, std::move(done));
}

void Locks::seek_stream(const Vproc& process, const Sought& sought, const TieKeeper::OnSought& done) {
  if (sought.aim == Sought::Aim::stream_unlock) {
    tried(process, {sought.thing.name});
    return done({});
  }
  claim(process, sought, Mode::stream, [done](NodeId holder) {
    done(holder != no_node ? std::optional(Error::interrupted) : std::nullopt);
  });
}

// In order, and all or none.
void Locks::claim_all(const Vproc& process, std::vector<Key> keys, const Sought& sought, Done done) {
  const Key first = keys.front();
  keys.erase(keys.begin());
  const auto claim_rest = [=, this, pid = process.pid(), done = std::move(done)](NodeId holder) {
    const Vproc* caller = kernel_.find(pid);
    if (holder != no_node || caller == nullptr || keys.empty()) return done(holder);
    claim_all(*caller, keys, sought, [=, this](NodeId other) {
      if (other != no_node && !sought.only_asks) drop_taker(first, pid);
      done(other);
    });
  };
  claim_key(process, first, sought, claim_rest);
}

void Locks::claim_key(const Vproc& process, const Key& key, const Sought& sought, Done done) {
  if (sought.waits_its_turn && must_give_way(key)) return done(roster_.here());
  // A user with no memory left waits for idle claims to be swept.
  if (process.memory().is_full() && ours_.size() > most_idle_claims && !ours_.contains(key))
    return done(roster_.here());
  const local::TestLock folder{.path = sought.thing.name,
                               .inode = key.name != sought.thing.name ? sought.file->inode : 0};
  requests_[++last_token_] = {
      key, folder, process.pid(), sought.only_asks, sought.waits_its_turn, std::move(done)};
  take(last_token_);
}

// A test of the kernel's lock would miss one that is taken meanwhile.
void Locks::take(std::uint64_t token) {
  const auto request = requests_.find(token);
  if (request == requests_.end()) return;
  const auto claim = ours_.find(request->second.key);
  if (claim == ours_.end()) return ask(token);
  if (claim->second.test != 0) {
    claim->second.after_test.emplace_back([this, token](bool) { take(token); });
    return;
  }
  if (claim->first.mode == Mode::stream) {
    forget_ended_takers(claim->second);
    claim->second.takers.erase(request->second.process);
    if (!claim->second.takers.empty()) return requests_.extract(request).mapped().done(roster_.here());
  }
  claim->second.folder = request->second.folder;
  if (!request->second.only_asks) {
    claim->second.takers.insert(request->second.process);
    claim->second.use = ++last_token_;
  }
  requests_.extract(request).mapped().done(no_node);
}

void Locks::tried(const Vproc& process, const TriedLock& lock) {
  for (const Mode mode : modes) {
    if (!drop_taker({lock.path, mode, process.job().id}, process.pid())) continue;
    if (lock.file) drop_taker({lock.file->name(), mode, process.job().id}, process.pid());
    return;
  }
}

bool Locks::drop_taker(const Key& key, Pid taker) {
  const auto claim = ours_.find(key);
  return claim != ours_.end() && !claim->second.takers.extract(taker).empty();
}

void Locks::ask(std::uint64_t token) {
  const Request& request = requests_.at(token);
  post_.send(registrar_for(request.key),
             Ask{roster_.view().number, token, ++last_token_, request.key, request.waits_its_turn});
}

void Locks::on(NodeId asker, const Ask& ask) {
  if (ask.view != roster_.view().number) return;
  if (!registrars_.has_all_entries_for(Registrars::farm))
    return registrars_.await_all_entries_for(Registrars::farm, [this, asker, ask] { on(asker, ask); });
  for (const Mode mode : modes) {
    if (clash(mode, ask.key.mode) && recall_for(asker, ask, mode)) return;
  }
  table_[ask.key][asker] = ask.grant;
  post_.send(asker, Answer{ask, Answer::Kind::granted});
}

// Recalls one claim with that mode, if another machine has one in the way.
bool Locks::recall_for(NodeId asker, const Ask& ask, Mode mode) {
  const Key first{ask.key.name, mode, {}};
  for (auto entry = table_.lower_bound(first); entry != table_.end() && entry->first.of_no_job() == first;
       ++entry) {
    if (mode == Mode::stream && entry->first.job != ask.key.job) continue;
    for (const auto& [node, grant] : entry->second) {
      const bool is_near = roster_.find(node)->machine == roster_.find(asker)->machine;
      if (mode == Mode::stream ? node == asker : is_near) continue;
      post_.send(node, Recall{asker, ask, entry->first, grant});
      return true;
    }
  }
  return false;
}

void Locks::on(const Answer& answer) {
  if (answer.ask.view != roster_.view().number) return;
  const auto request = requests_.find(answer.ask.token);
  const Vproc* process = request != requests_.end() ? kernel_.find(request->second.process) : nullptr;
  if (answer.kind == Answer::Kind::granted) keep_grant(answer, process);
  if (request == requests_.end()) return;
  if (answer.kind != Answer::Kind::held && process != nullptr) return take(answer.ask.token);
  requests_.extract(request).mapped().done(answer.holder);
}

// `process` is null if whoever asked has gone, or has been served.
void Locks::keep_grant(const Answer& answer, const Vproc* process) {
  const Key& key = answer.ask.key;
  if (process == nullptr && !ours_.contains(key))
    return post_.send(registrar_for(key), Withdraw{key, answer.ask.grant});
  const auto [claim, is_new] = ours_.try_emplace(key);
  if (is_new) {
    claim->second.job = process->job();
    claim->second.mode = key.mode;
    claim->second.folder = requests_.at(answer.ask.token).folder;
    claim->second.charge = Charge(&process->memory(), bytes_per_claim + 2 * key.name.size());
  }
  claim->second.grant = answer.ask.grant;
  sweep_timer_.set_within(sweep_interval);
}

// A job that has given up its lock must not hold up another job, though its machine's mount has stalled.
void Locks::on(const Recall& recall) {
  if (recall.ask.view != roster_.view().number) return;
  const Key& key = recall.key;
  if (!ours_.contains(key) || key.job == recall.ask.key.job) return ask_kernel(recall);
  if (!may_outlast_job(key) && has_left_machine(key.job)) {
    give_up(key);
  } else if (may_outlast_job(key)) {
    return give_up_unless_agent_holds(key, [this, recall] { ask_kernel(recall); });
  }
  ask_kernel(recall);
}

// A folder keeps its flock on the node that opened it, while its holders may all have gone to other machines.
bool Locks::may_outlast_job(const Key& key) { return key.mode < Mode::database; }

void Locks::give_up_unless_agent_holds(const Key& key, std::function<void()> then) {
  Claim& claim = ours_.at(key);
  forget_ended_takers(claim);
  if (!claim.takers.empty()) return then();
  const auto answered = [this, key, use = claim.use,
                         then = std::move(then)](const OrErrno<local::Reply>& reply) {
    const auto found = ours_.find(key);
    if (found != ours_.end() && found->second.use == use &&
        (reply ? !shows_lock(reply) : has_left_machine(key.job)))
      give_up(key);
    then();
  };
  files_.tend(claim.job, for_agent(claim.folder), lifetime_.guard(answered));
}

// A grant comes before its recall, so a claim that is unknown here has been given up.
void Locks::ask_kernel(const Recall& recall) {
  const auto tested = [this, recall](bool is_held) { answer(recall, is_held); };
  // A test that is already under way may have seen a lock that was let go before the request was made.
  const auto test_again = [this, recall, tested](bool was_held) {
    if (!was_held) return tested(false);
    give_up_unless_held(recall.key, tested);
  };
  if (const auto claim = ours_.find(recall.key); claim != ours_.end()) {
    if (claim->second.test != 0) return claim->second.after_test.push_back(test_again);
    return give_up_unless_held(recall.key, tested);
  }
  post_.send(registrar_for(recall.key), Withdraw{recall.key, recall.grant});
  answer(recall, false);
}

void Locks::note_demand(const Key& key) {
  if (key.mode != Mode::write || !ours_.contains(key)) return;
  const Instant now = timers_.now();
  const auto [demand, is_new] = demands_.try_emplace(key.of_no_job());
  if (is_new || now - demand->second.latest > demand_lifetime) demand->second.since = now;
  demand->second.latest = now;
}

bool Locks::must_give_way(const Key& key) const {
  const auto demand = demands_.find(key.of_no_job());
  const Instant now = timers_.now();
  return demand != demands_.end() && now - demand->second.latest <= demand_lifetime &&
         (now - demand->second.since) % longest_giving_way >= longest_turn;
}

void Locks::answer(const Recall& recall, bool is_held) {
  if (is_held && recall.ask.waits_its_turn) note_demand(recall.key);
  if (!roster_.is_up(recall.asker)) return;
  post_.send(recall.asker,
             Answer{recall.ask, is_held ? Answer::Kind::held : Answer::Kind::ask_again, roster_.here()});
}

void Locks::forget_ended_takers(Claim& claim) const {
  std::erase_if(claim.takers, [&](Pid taker) {
    const Vproc* process = kernel_.find(taker);
    return process == nullptr ||
           (claim.mode != Mode::stream && process->must_yield() && !Kernel::is_stopped(*process));
  });
}

void Locks::give_up_unless_held(const Key& key, std::function<void(bool is_held)> then) {
  Claim& claim = ours_.at(key);
  forget_ended_takers(claim);
  if (!claim.takers.empty()) return then(true);
  claim.after_test.push_back(std::move(then));
  if (claim.test != 0) return;
  claim.test = ++last_token_;
  const auto tested = [this, key, test = claim.test](const OrErrno<local::Reply>& reply) {
    const auto found = ours_.find(key);
    if (found == ours_.end() || found->second.test != test) return;
    if (!shows_lock(reply)) return give_up(key);
    found->second.test = 0;
    for (const auto& waiter : std::exchange(found->second.after_test, {})) waiter(true);
  };
  test_kernel(key, lifetime_.guard(tested));
}

// A folder that is no longer at its path can only be found among its job's descriptors.
void Locks::test_kernel(const Key& key, FileCallback<local::Reply> done) {
  const Claim& claim = ours_.at(key);
  if (key.mode == Mode::stream) return done(local::Reply{});
  local::TestLock test = claim.folder;
  test.only_for_writing = key.mode == Mode::write;
  test.is_of_records = key.mode == Mode::database;
  const auto tested = [this, test, job = claim.job,
                       done = std::move(done)](const OrErrno<local::Reply>& reply) {
    if (test.inode == 0 || !reply || !reply->exist.empty()) return done(reply);
    files_.tend(job, for_agent(test), done);
  };
  files_.tend(claim.job, test, lifetime_.guard(tested));
}

void Locks::give_up(const Key& key) {
  post_.send(registrar_for(key), Withdraw{key, ours_.at(key).grant});
  const auto waiters = std::move(ours_.at(key).after_test);
  demands_.erase(key.of_no_job());
  ours_.erase(key);
  for (const auto& waiter : waiters) waiter(false);
}

// Only when they are needed, since it takes a walk over all members.
void Locks::find_neighbours() {
  if (std::exchange(neighbours_found_in_, roster_.view().number) == roster_.view().number) return;
  const std::vector<Incarnation> before = std::exchange(neighbours_, {});
  for (const Member& member : roster_.view().members) {
    if (member.machine == roster_.machine() && member.node != roster_.here())
      neighbours_.push_back({member.node, member.since});
  }
  if (neighbours_ == before) return;
  neighbours_since_ = roster_.view().number;
  searches_.clear();
}

bool Locks::has_left_machine(JobId job) {
  if (kernel_.has_processes(job)) return false;
  find_neighbours();
  if (neighbours_.empty()) return true;
  Search& search = searches_[job];
  search.is_wanted = true;
  return search.unanswered == 0 && search.fruitless >= rounds_of_search;
}

void Locks::search_again() {
  if (!searches_.empty()) find_neighbours();
  for (auto entry = searches_.begin(); entry != searches_.end();) {
    auto& [job, search] = *entry;
    if (search.unanswered == 0 && !std::exchange(search.is_wanted, false)) {
      entry = searches_.erase(entry);
      continue;
    }
    if (search.unanswered == 0) {
      search.unanswered = neighbours_.size();
      ++search.fruitless;
      for (const Incarnation node : neighbours_) post_.send(node, AskIfPresent{neighbours_since_, job});
    }
    ++entry;
  }
}

void Locks::start_view(const ViewChange& change) {
  if (registrars_.has_new_tenure_for(Registrars::farm)) table_.clear();
  for (auto& [key, claimants] : table_)
    std::erase_if(claimants, [&](const auto& claimant) { return change.has_died(claimant.first); });
  std::erase_if(table_, [](const auto& entry) { return entry.second.empty(); });
  on_recovered_ = nullptr;
  for (const auto& [key, claim] : ours_)
    post_.send(registrar_for(key), Restate{roster_.view().number, key, claim.grant});
  unconfirmed_ = ours_.size();
  for (auto& [token, request] : requests_) {
    ask(token);
  }
}

void Locks::finish_recovery() {
  if (on_recovered_ && unconfirmed_ == 0) std::exchange(on_recovered_, nullptr)();
}

// A test takes the lock for an instant, so a few claims are left alone while their jobs are here. One for a
// database or a range is not: its test takes nothing, and its recall would make others wait, should this
// machine's mount stall. For that reason too, the claim of a job that has left does not wait for its test.
void Locks::sweep() {
  std::vector<Key> keys;
  for (auto claim = ours_.upper_bound(last_swept_); claim != ours_.end() && keys.size() < most_swept_at_once;
       ++claim)
    keys.push_back(claim->first);
  last_swept_ = keys.size() == most_swept_at_once ? keys.back() : Key{};
  for (const Key& key : keys) {
    if (!ours_.contains(key)) continue;
    const bool has_left = has_left_machine(key.job);
    if (has_left && may_outlast_job(key)) {
      give_up_unless_agent_holds(key, [] {});
    } else if (has_left) {
      give_up(key);
    } else if (ours_.at(key).test == 0 && (ours_.size() > most_idle_claims || key.mode == Mode::database)) {
      give_up_unless_held(key, [](bool) {});
    }
  }
  if (last_swept_ == Key{}) search_again();
  if (!ours_.empty() || !searches_.empty()) sweep_timer_.set(sweep_interval);
}

}  // namespace vproc::ties
