#include "ties/listeners.h"

#include <algorithm>

namespace vproc::ties {
namespace {

constexpr Duration sweep_interval = 1s;
constexpr std::ptrdiff_t most_names_of_files = 3 << 12;  // Of a job, on one node. A file has two.
constexpr std::size_t bytes_per_announcement = 512;      // Besides its name, here and at the registrar.

// The user chooses the names, so only their hashes are kept.
Thing mapped_file(const std::string& name) {
  const bool is_number = name.starts_with(FileNumber::sigil);
  return {Thing::Kind::file, is_number ? name : std::to_string(std::hash<std::string>()(name))};
}

// What the names of mapped files with that one's inode begin with. Empty unless it is known by its number.
std::string inode_in(const Thing& file) {
  const bool is_numbered = file.kind == Thing::Kind::file && file.name.starts_with(FileNumber::sigil);
  return is_numbered ? file.name.substr(0, file.name.find(':') + 1) : "";
}

bool is_on_own_disk(const Thing& file) {
  return !inode_in(file).empty() && file.name == inode_in(file) + '0';
}

Thing name_in_shared_memory(const std::string& path) { return {Thing::Kind::semaphore, path}; }

}  // namespace

// A question or an answer from an earlier view is dropped, since the question is repeated in the new one.
struct Listeners::Listen {
  static constexpr std::string_view name = "Listen";
  ViewNumber view;
  Key key;
};
struct Listeners::Listed {
  static constexpr std::string_view name = "ListenerListed";
  ViewNumber view;
  Key key;
};
struct Listeners::Withdraw {
  static constexpr std::string_view name = "WithdrawListener";
  Key key;
};
struct Listeners::Find {
  static constexpr std::string_view name = "FindListener";
  ViewNumber view;
  std::uint64_t token;
  Key key;
  Aim aim;
};
struct Listeners::Found {
  static constexpr std::string_view name = "ListenerFound";
  ViewNumber view;
  std::uint64_t token;
  NodeId node;
  bool is_final = true;  // If not, `node` should be asked to verify it, or with none the registrar again.
};
// The registrar hears only after a second that a file's sharers have ended.
struct Listeners::Verify {
  static constexpr std::string_view name = "VerifySharer";
  ViewNumber view;
  std::uint64_t token;
  Key key;
};

Listeners::Listeners(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
                     Registrars& registrars, const Places& places)
    : roster_(roster),
      post_(post),
      kernel_(kernel),
      registrars_(registrars),
      places_(places),
      sweep_timer_(timers, [this] { withdraw_unused(); }) {
  post.on<Listen>([this](Incarnation from, const Listen& listen) {
    if (listen.view < registrars_.tenure_for(listen.key.first)) return;
    table_[listen.key].insert(from.node);
    post_.send(from, Listed{listen.view, listen.key});
  });
  post.on<Listed>([this](Incarnation, const Listed& listed) { on(listed); });
  post.on<Withdraw>([this](Incarnation from, const Withdraw& withdrawal) {
    table_[withdrawal.key].erase(from.node);
    if (table_[withdrawal.key].empty()) table_.erase(withdrawal.key);
  });
  post.on<Find>([this](Incarnation from, const Find& question) { answer(from, question); });
  post.on<Found>([this](Incarnation, const Found& found) { on(found); });
  post.on<Verify>([this](Incarnation from, const Verify& question) { on(from, question); });
  roster.on_change([this](const ViewChange& change) { start_view(change); });
  barrier.add_participant([this](Barrier::Done done) {
    on_recovered_ = std::move(done);
    finish_recovery();
  });
}

Listeners::Key Listeners::key_of(JobId job, const Thing& address) const {
  if (address.is_numbered_socket())
    return {Registrars::farm, {address.kind, address.name.substr(0, address.name.find(' '))}};
  const bool is_farms =
      address.kind == Thing::Kind::socket && address.name.starts_with('/') && !places_.is_local(address.name);
  return {is_farms ? Registrars::farm : job, address};
}

NodeId Listeners::registrar_of(const Key& key) const {
  const auto& [job, address] = key;
  return job == Registrars::farm ? registrars_.of_path(address.name) : registrars_.of_job(job);
}

void Listeners::announce(const Vproc& process, const Thing& address, std::function<void()> done) {
  announce(key_of(process.job().id, address), process.memory(), std::move(done));
}

void Listeners::announce(const Key& key, MemoryAccount& payer, std::function<void()> done) {
  const auto [entry, is_new] = ours_.try_emplace(key);
  Announcement& announcement = entry->second;
  if (announcement.is_listed) return done();
  announcement.waiters.push_back(std::move(done));
  if (!is_new) return;
  ++unlisted_;
  announcement.charge = Charge(&payer, bytes_per_announcement + 2 * key.second.name.size());
  post_.send(registrar_of(key), Listen{roster_.view().number, key});
  sweep_timer_.set_within(sweep_interval);
}

void Listeners::on(const Listed& listed) {
  const auto announcement = ours_.find(listed.key);
  if (!is_current(listed.view) || announcement == ours_.end()) return;
  if (!std::exchange(announcement->second.is_listed, true)) --unlisted_;
  for (const auto& done : std::exchange(announcement->second.waiters, {})) done();
  finish_recovery();
}

void Listeners::find(JobId job, const Thing& address, std::function<void(NodeId)> done) {
  questions_[++last_token_] = {key_of(job, address), Aim::far_listener, std::move(done)};
  ask(last_token_);
}

void Listeners::meet(JobId job, const Thing& fifo, bool settles_here, std::function<void(NodeId)> done) {
  questions_[++last_token_] = {
      {job, fifo}, settles_here ? Aim::partner_or_here : Aim::partner, std::move(done)};
  ask(last_token_);
}

void Listeners::give_up(JobId job, const Thing& fifo) {
  if (!ours_.contains({job, fifo})) post_.send(registrar_of({job, fifo}), Withdraw{{job, fifo}});
}

void Listeners::ask(std::uint64_t token) {
  const Question& question = questions_.at(token);
  post_.send(registrar_of(question.key), Find{roster_.view().number, token, question.key, question.aim});
}

bool Listeners::gather(const Vproc& process, const std::string& file, std::function<void(NodeId)> done) {
  const Key key{process.job().id, mapped_file(file)};
  const auto found = [this, key, done = std::move(done), pid = process.pid()](NodeId node) {
    if (roster_.is_up(node) && !roster_.is_on_this_machine(node)) return done(node);
    if (const Vproc* caller = kernel_.find(pid)) {
      announce(*caller, key.second, [] {});
      ours_.at(key).sharers.insert(pid);
    } else {
      give_up(key.first, key.second);
    }
    done(no_node);
  };
  if (ours_.contains(key)) {
    found(roster_.here());
    return true;
  }
  if (std::ranges::distance(files_of(key.first)) >= most_names_of_files) return false;
  meet(key.first, key.second, /*settles_here=*/true, found);
  return true;
}

void Listeners::claim_name(const Vproc& maker, const std::string& path, std::function<void(NodeId)> done) {
  const Key key{maker.job().id, name_in_shared_memory(path)};
  if (ours_.contains(key)) return done(no_node);
  meet(key.first, key.second, /*settles_here=*/true,
       [this, key, done = std::move(done), payer = MemoryAccount::Ptr(&maker.memory())](NodeId node) {
         if (roster_.is_up(node) && !roster_.is_on_this_machine(node)) return done(node);
         announce(key, *payer, [] {});
         done(no_node);
       });
}

auto Listeners::files_of(JobId job) -> std::ranges::subrange<std::map<Key, Announcement>::iterator> {
  return {ours_.lower_bound({job, {Thing::Kind::file}}), ours_.lower_bound({job, {Thing::Kind::fifo}})};
}

void Listeners::inherit_files(const Vproc& parent, Pid child) {
  for (auto& [key, file] : files_of(parent.job().id)) {
    if (file.sharers.contains(parent.pid())) file.sharers.insert(child);
  }
}

void Listeners::unmap_file(const Vproc& process, const std::string& file) {
  const auto listed = ours_.find({process.job().id, mapped_file(file)});
  if (listed != ours_.end()) listed->second.sharers.erase(process.pid());
}

void Listeners::unmap_files(const Vproc& process) {
  for (auto& [key, file] : files_of(process.job().id)) file.sharers.erase(process.pid());
}

void Listeners::on(const Found& found) {
  const auto question = questions_.find(found.token);
  if (!is_current(found.view) || question == questions_.end()) return;
  if (found.is_final) return questions_.extract(question).mapped().done(found.node);
  if (!roster_.is_up(found.node)) return ask(found.token);
  post_.send(found.node, Verify{found.view, found.token, question->second.key});
}

void Listeners::on(Incarnation asker, const Verify& question) {
  const auto entry = ours_.find(question.key);
  if (entry != ours_.end()) {
    forget_ended_sharers(entry->second);
    if (!entry->second.sharers.empty())
      return post_.send(asker, Found{question.view, question.token, roster_.here()});
  }
  // The registrar may have just named this node, in an answer that is still on its way here.
  const bool is_asking =
      std::ranges::any_of(questions_, [&](const auto& own) { return own.second.key == question.key; });
  if (!is_asking && (entry == ours_.end() || entry->second.is_listed)) {
    ours_.erase(question.key);
    post_.send(registrar_of(question.key), Withdraw{question.key});
  }
  post_.send(asker, Found{question.view, question.token, no_node, false});
}

// One that has died may still be sending its pages.
void Listeners::forget_ended_sharers(Announcement& announcement) const {
  std::erase_if(announcement.sharers, [this](Pid sharer) {
    const Vproc* process = kernel_.find(sharer);
    return process == nullptr || Kernel::has_finished(*process);
  });
}

// A worker may serve a mount that the farm ignores. Its clients see the inode that a file has on its own
// disk. Two machines' own disks share no file, whatever their inodes.
NodeId Listeners::find_served_twin(const Key& key, NodeId asker) const {
  const auto& [job, file] = key;
  const std::string inode = inode_in(file);
  if (inode.empty()) return no_node;
  for (auto entry = table_.lower_bound({job, {file.kind, inode}});
       entry != table_.end() && entry->first.first == job && inode_in(entry->first.second) == inode;
       ++entry) {
    if (is_on_own_disk(entry->first.second) == is_on_own_disk(file)) continue;
    for (const NodeId node : entry->second) {
      if (roster_.find(node)->machine != roster_.find(asker)->machine) return node;
    }
  }
  return no_node;
}

void Listeners::answer(Incarnation asker, const Find& question) {
  if (!is_current(question.view)) return;
  if (const NodeId twin = find_served_twin(question.key, asker.node); twin != no_node)
    return post_.send(asker, Found{question.view, question.token, twin});
  const auto entry = table_.find(question.key);
  if (entry == table_.end() || is_on_own_disk(question.key.second)) {
    const JobId job = question.key.first;
    if (!registrars_.has_all_entries_for(job))
      return registrars_.await_all_entries_for(job, [this, asker, question] { answer(asker, question); });
    if (question.aim != Aim::partner_or_here)
      return post_.send(asker, Found{question.view, question.token, no_node});
    table_[question.key].insert(asker.node);
    return post_.send(asker, Found{question.view, question.token, asker.node});
  }
  // With a listener on each of two machines, and both deaf, the asker would otherwise go to and fro.
  const auto is_near = [&](NodeId node) {
    return roster_.find(node)->machine == roster_.find(asker.node)->machine;
  };
  const std::set<NodeId>& nodes = entry->second;
  if (std::ranges::any_of(nodes, is_near))
    return post_.send(asker, Found{question.view, question.token,
                                   question.aim == Aim::far_listener ? no_node : asker.node});
  post_.send(asker, Found{question.view, question.token, *nodes.begin(),
                          question.key.second.kind != Thing::Kind::file});
}

void Listeners::start_view(const ViewChange& change) {
  for (auto& [key, nodes] : table_) std::erase_if(nodes, [&](NodeId node) { return change.has_died(node); });
  std::erase_if(table_, [this](const auto& entry) {
    return entry.second.empty() || registrars_.has_new_tenure_for(entry.first.first);
  });
  on_recovered_ = nullptr;
  const ViewNumber view = roster_.view().number;
  for (auto& [key, announcement] : ours_) {
    announcement.is_listed = false;
    post_.send(registrar_of(key), Listen{view, key});
  }
  unlisted_ = ours_.size();
  for (const auto& [token, question] : questions_) ask(token);
}

void Listeners::finish_recovery() {
  if (on_recovered_ && unlisted_ == 0) std::exchange(on_recovered_, nullptr)();
}

void Listeners::withdraw_unused() {
  std::set<Key> used;
  std::set<const Things*> seen;
  for (const Vproc* process : kernel_.residents()) {
    const Ties* ties = Kernel::ties_of(*process);
    if (ties == nullptr || ties->things() == nullptr || !seen.insert(ties->things().get()).second) continue;
    const Things& things = *ties->things();
    for (auto entry = things.lower_bound({Thing::Kind::file, std::string(shared_memory)});
         entry != things.end() && entry->first.kind == Thing::Kind::file &&
         entry->first.name.starts_with(shared_memory);
         ++entry)
      used.emplace(process->job().id, name_in_shared_memory(entry->first.name));
    for (auto entry = things.lower_bound({Thing::Kind::fifo}); entry != things.end(); ++entry)
      used.insert(key_of(process->job().id, entry->first));
  }
  for (auto entry = ours_.begin(); entry != ours_.end();) {
    forget_ended_sharers(entry->second);
    if (!entry->second.is_listed || !entry->second.sharers.empty() || used.contains(entry->first)) {
      ++entry;
      continue;
    }
    post_.send(registrar_of(entry->first), Withdraw{entry->first}, Urgency::lazy);
    entry = ours_.erase(entry);
  }
  if (!ours_.empty()) sweep_timer_.set(sweep_interval);
}

}  // namespace vproc::ties
