#include "ties/listeners.h"

#include <algorithm>

namespace vproc::ties {
namespace {

constexpr Duration sweep_interval = 1s;

}  // namespace

// A message from an earlier view is dropped, since its sender repeats it in the new one.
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
};
struct Listeners::Found {
  static constexpr std::string_view name = "ListenerFound";
  std::uint64_t token;
  NodeId node;
};

Listeners::Listeners(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel)
    : roster_(roster), post_(post), barrier_(barrier), kernel_(kernel), sweep_timer_(timers, [this] {
        withdraw_unused();
      }) {
  post.on<Listen>([this](Incarnation from, const Listen& listen) {
    if (!is_current(listen.view)) return;
    table_[listen.key].insert(from.node);
    post_.send(from, Listed{listen.view, listen.key});
  });
  post.on<Listed>([this](Incarnation, const Listed& listed) { on(listed); });
  post.on<Withdraw>([this](Incarnation from, const Withdraw& withdrawal) {
    table_[withdrawal.key].erase(from.node);
    if (table_[withdrawal.key].empty()) table_.erase(withdrawal.key);
  });
  post.on<Find>([this](Incarnation from, const Find& question) { answer(from, question); });
  post.on<Found>([this](Incarnation, const Found& found) {
    if (const auto question = questions_.extract(found.token)) question.mapped().done(found.node);
  });
  roster.on_change([this](const ViewChange&) { start_view(); });
  barrier.add_participant([this](Barrier::Done done) {
    on_recovered_ = std::move(done);
    finish_recovery();
  });
  barrier.on_settled([this] {
    for (const auto& answer_now : std::exchange(deferred_, {})) answer_now();
  });
}

NodeId Listeners::registrar_of(JobId job) const {
  const std::vector<Member>& members = roster_.view().members;
  const auto next = std::ranges::lower_bound(members, job.origin(), {}, &Member::node);
  return (next != members.end() ? *next : members.front()).node;
}

void Listeners::announce(JobId job, const Thing& address, std::function<void()> done) {
  const Key key{job, address};
  Announcement& announcement = ours_[key];
  if (announcement.is_listed) return done();
  announcement.waiters.push_back(std::move(done));
  post_.send(registrar_of(job), Listen{roster_.view().number, key});
  sweep_timer_.set_within(sweep_interval);
}

void Listeners::on(const Listed& listed) {
  const auto announcement = ours_.find(listed.key);
  if (!is_current(listed.view) || announcement == ours_.end()) return;
  announcement->second.is_listed = true;
  for (const auto& done : std::exchange(announcement->second.waiters, {})) done();
  finish_recovery();
}

void Listeners::find(JobId job, const Thing& address, std::function<void(NodeId)> done) {
  questions_[++last_token_] = {{job, address}, std::move(done)};
  post_.send(registrar_of(job), Find{roster_.view().number, last_token_, {job, address}});
}

void Listeners::share(JobId job, const Thing& file, Pid process, std::function<void(NodeId)> done) {
  ours_[{job, file}].sharers.insert(process);
  announce(job, file, [=, this] { find(job, file, done); });
}

void Listeners::answer(Incarnation asker, const Find& question) {
  if (!is_current(question.view)) return;
  const auto entry = table_.find(question.key);
  if (entry == table_.end()) {
    if (barrier_.is_settled()) return post_.send(asker, Found{question.token, no_node});
    deferred_.emplace_back([this, asker, question] { answer(asker, question); });
    return;
  }
  // With a listener on each of two machines, and both deaf, the asker would otherwise go to and fro.
  const auto is_near = [&](NodeId node) {
    return roster_.find(node)->machine == roster_.find(asker.node)->machine;
  };
  const std::set<NodeId>& nodes = entry->second;
  const bool is_satisfied =
      question.key.second.kind != Thing::Kind::file && std::ranges::any_of(nodes, is_near);
  const auto far = std::ranges::find_if_not(nodes, is_near);
  post_.send(asker, Found{question.token, is_satisfied || far == nodes.end() ? no_node : *far});
}

void Listeners::start_view() {
  table_.clear();
  deferred_.clear();
  on_recovered_ = nullptr;
  const ViewNumber view = roster_.view().number;
  for (auto& [key, announcement] : ours_) {
    announcement.is_listed = false;
    post_.send(registrar_of(key.first), Listen{view, key});
  }
  for (const auto& [token, question] : questions_)
    post_.send(registrar_of(question.key.first), Find{view, token, question.key});
}

void Listeners::finish_recovery() {
  const auto is_listed = [](const auto& entry) { return entry.second.is_listed; };
  if (on_recovered_ && std::ranges::all_of(ours_, is_listed)) std::exchange(on_recovered_, nullptr)();
}

void Listeners::withdraw_unused() {
  std::set<Key> used;
  std::set<const Things*> seen;
  for (const Vproc* process : kernel_.residents()) {
    const Ties* ties = Kernel::ties_of(*process);
    if (ties == nullptr || ties->things() == nullptr || !seen.insert(ties->things().get()).second) continue;
    const Things& things = *ties->things();
    for (auto entry = things.lower_bound({Thing::Kind::fifo}); entry != things.end(); ++entry)
      used.emplace(process->job().id, entry->first);
  }
  for (auto entry = ours_.begin(); entry != ours_.end();) {
    std::erase_if(entry->second.sharers, [this](Pid sharer) { return kernel_.find(sharer) == nullptr; });
    if (!entry->second.is_listed || !entry->second.sharers.empty() || used.contains(entry->first)) {
      ++entry;
      continue;
    }
    post_.send(registrar_of(entry->first.first), Withdraw{entry->first}, Urgency::lazy);
    entry = ours_.erase(entry);
  }
  if (!ours_.empty()) sweep_timer_.set(sweep_interval);
}

}  // namespace vproc::ties
