#include "procview/census.h"

#include <algorithm>

namespace vproc::procview {
namespace {

constexpr Duration patience = 12s;  // A silent node has had its verdict by then, if it is to have one.
constexpr Duration review_period = 250ms;
constexpr Duration stray_pause = 2ms;
constexpr std::size_t entries_in_a_piece = 128;

}  // namespace

struct Census::WantPortraits {
  static constexpr std::string_view name = "proc.WantPortraits";
  JobId job;
  std::uint64_t batch = 0;
  std::vector<Pid> pids;
  std::optional<Adjustment> adjustment;
  bool is_brief = true;
  std::string link;
};

struct Census::Portraits {
  static constexpr std::string_view name = "proc.Portraits";
  std::uint64_t batch = 0;
  std::vector<Portrait> portraits;
  std::vector<Pid> absent;  // They have moved or ended since they were listed.
  std::optional<Outcome> outcome;
  std::vector<NodeId> homes;  // See Adjustment::is_about_files.
};

Census::Census(Node& node, agent::Agents& agents, HomesOfFiles homes_of_files)
    : node_(node),
      agents_(agents),
      homes_of_files_(std::move(homes_of_files)),
      review_timer_(node.timers(), [this] { review(); }) {
  agents.on<Ask>(lifetime_.guard(std::bind_front(&Census::on_ask, this)));
  agents.on<Portrayed>(lifetime_.guard(std::bind_front(&Census::on_portrayed, this)));
  // On one machine only vsh's are hidden, and every script has a vsh.
  agents.on<DescriptorsHidden>(lifetime_.guard([this](const agent::AgentLink& link, DescriptorsHidden) {
    const Roster& roster = node_.roster();
    const auto is_far = [&](const Member& member) { return member.machine != roster.machine(); };
    node_.kernel().add_notice(link.job().id,
                              {.text = "a program asked which files the job has open, and /proc shows none "
                                       "of vsh's or of another machine's: wait for the writer instead",
                               .forbids_success = std::ranges::any_of(roster.view().members, is_far)});
  }));
  agents.on_lost(lifetime_.guard(std::bind_front(&Census::on_agent_lost, this)));
  node.post().on<WantPortraits>(lifetime_.guard(std::bind_front(&Census::on_wanted, this)));
  node.post().on<Portraits>(
      lifetime_.guard([this](Incarnation, Portraits answer) { on_portraits(std::move(answer)); }));
}

void Census::on_ask(agent::AgentLink& link, const Ask& ask) {
  const auto is_its_own = [&](const auto& query) { return query.second.asker.lock().get() == &link; };
  if (std::cmp_greater_equal(std::ranges::count_if(queries_, is_its_own), 2 * Ask::most_outstanding))
    return link.dismiss("it asked too much at once about its job's processes");
  if (ask.adjustment && ask.adjustment->input.size() > Adjustment::longest_input)
    return link.dismiss("it asked for an impossible call on another process");
  if (ask.link.size() > Ask::longest_link) return link.dismiss("it asked about an impossible link");
  const std::uint64_t id = ++last_id_;
  queries_[id] = {link.weak_from_this(), ask, link.job().id, node_.timers().now() + patience};
  review_timer_.set_within(review_period);
  list(id, ask.pid == 0 ? Scope::of(link.job().id) : Scope::of(Pid{ask.pid}));
}

void Census::list(std::uint64_t id, Scope scope) {
  node_.kernel().list(scope, patience, false, lifetime_.guard(std::bind_front(&Census::on_listed, this, id)));
}

void Census::on_listed(std::uint64_t id, Result<Listing> listing) {
  if (!queries_.contains(id)) return;
  if (!listing) return give_up(id);
  Query& query = queries_.at(id);
  std::map<NodeId, std::vector<Pid>> living;
  for (ProcessRow& row : listing->rows) {
    if (row.job != query.job.number || (query.ask.group != 0 && row.pgid != query.ask.group)) continue;
    if (row.state != RunState::zombie) living[row.node].push_back(row.pid);
    const std::uint32_t pid = row.pid.number;
    query.entries[pid] = {std::move(row)};
  }
  for (const auto& [node, pids] : living) {
    for (std::size_t first = 0; first < pids.size(); first += Portray::most_pids)
      send_batch(id, node, std::span(pids).subspan(first, std::min(Portray::most_pids, pids.size() - first)));
  }
  end_step(id);
}

void Census::send_batch(std::uint64_t id, NodeId node, std::span<const Pid> pids) {
  Query& query = queries_.at(id);
  const Incarnation at = node_.roster().is_up(node) ? node_.roster().incarnation_of(node) : Incarnation{node};
  const std::uint64_t batch = ++last_id_;
  batches_[batch] = {id, at, {pids.begin(), pids.end()}};
  ++query.awaited;
  query.asked.insert(node);
  node_.post().send(at, WantPortraits{query.job, batch, batches_[batch].pids, query.ask.adjustment,
                                      query.ask.pid == 0, query.ask.link});
}

void Census::on_portraits(Portraits answer) {
  const auto batch = batches_.extract(answer.batch);
  if (!batch || !queries_.contains(batch.mapped().query)) return;
  const std::uint64_t id = batch.mapped().query;
  Query& query = queries_.at(id);
  if (answer.outcome && query.outcome) query.outcome->merge(*answer.outcome);
  if (!query.outcome) query.outcome = std::move(answer.outcome);
  for (Portrait& portrait : answer.portraits) {
    const auto entry = query.entries.find(portrait.program.pid);
    if (entry != query.entries.end() && !portrait.program.threads.empty())
      entry->second.portrait = std::move(portrait);
  }
  for (const NodeId home : answer.homes) {
    if (node_.roster().is_up(home) && !query.asked.contains(home)) send_batch(id, home, {});
  }
  for (const Pid pid : answer.absent) {
    query.entries.erase(pid.number);
    query.strays.push_back(pid);
    ++query.awaited;
    review_timer_.set_within(stray_pause);
  }
  end_step(id);
}

void Census::end_step(std::uint64_t id) {
  --queries_.at(id).awaited;
  if (queries_.at(id).awaited > 0) return;
  Query query = std::move(queries_.extract(id).mapped());
  const auto asker = query.asker.lock();
  if (asker == nullptr) return;
  if (query.ask.adjustment) return asker->send(Adjusted{query.ask.id, query.outcome});
  Told piece{.id = query.ask.id, .is_last = false};
  for (auto& [pid, entry] : query.entries) {
    piece.entries.push_back(std::move(entry));
    if (piece.entries.size() < entries_in_a_piece) continue;
    asker->send(piece);
    piece.entries.clear();
  }
  piece.is_last = true;
  asker->send(piece);
}

// The agent asks again for a real program.
void Census::give_up(std::uint64_t id) {
  const Query query = std::move(queries_.extract(id).mapped());
  std::erase_if(batches_, [id](const auto& batch) { return batch.second.query == id; });
  const auto asker = query.asker.lock();
  if (asker == nullptr) return;
  if (query.ask.adjustment) return asker->send(Adjusted{query.ask.id, Outcome{-EAGAIN}});
  node_.kernel().add_notice(query.job, {.text = "a look at /proc was held up by a node that did not answer",
                                        .forbids_success = false});
  asker->send(Told{.id = query.ask.id, .has_failed = true});
}

void Census::review() {
  std::vector<Portraits> never_coming;
  for (const auto& [id, batch] : batches_) {
    if (!node_.roster().is_alive(batch.node)) never_coming.push_back({.batch = id, .absent = batch.pids});
  }
  for (Portraits& answer : never_coming) on_portraits(std::move(answer));
  std::vector<std::pair<std::uint64_t, Pid>> strays;
  for (auto& [id, query] : queries_) {
    for (const Pid pid : std::exchange(query.strays, {})) strays.emplace_back(id, pid);
  }
  for (const auto& [id, pid] : strays) {
    if (queries_.contains(id)) list(id, Scope::of(pid));
  }
  while (!queries_.empty() && queries_.begin()->second.deadline <= node_.timers().now())
    give_up(queries_.begin()->first);
  if (!queries_.empty()) review_timer_.set_within(review_period);
}

void Census::on_wanted(Incarnation from, const WantPortraits& want) {
  const auto agent = agents_.find(want.job);
  Sitting sitting{agent.get(), from, want.batch};
  Portray question{.id = ++last_id_, .is_brief = want.is_brief, .link = want.link};
  for (const Pid pid : want.pids) {
    Vproc* resident = node_.kernel().find(pid);
    if (resident == nullptr) {
      sitting.absent.push_back(pid);
    } else if (node_.kernel().pproc_of(*resident).kind() == HostKind::native) {
      sitting.present.push_back(pid);
      question.pids.push_back(pid.number);
    } else if (want.adjustment && want.adjustment->is_for_every_thread) {
      sitting.refusal = Outcome{-EPERM};
    }
  }
  if (want.adjustment && want.adjustment->is_about_files) sitting.homes = homes_of_files_(want.job);
  // An agent also answers for the files that it holds for shells.
  const bool is_about_job = want.adjustment && want.is_brief;
  if (agent == nullptr || (question.pids.empty() && !is_about_job))
    return node_.post().send(from, Portraits{.batch = want.batch,
                                             .absent = sitting.absent,
                                             .outcome = sitting.refusal,
                                             .homes = sitting.homes});
  sitting.is_adjusting = want.adjustment.has_value();
  if (want.adjustment) {
    agent->send(Adjust{question.id, question.pids, *want.adjustment});
  } else {
    agent->send(question);
  }
  sittings_[question.id] = std::move(sitting);
}

void Census::on_portrayed(const agent::AgentLink& link, Portrayed answer) {
  const auto found = sittings_.find(answer.id);
  if (found == sittings_.end() || found->second.agent != &link) return;
  Sitting sitting = std::move(sittings_.extract(found).mapped());
  for (const Pid pid : sitting.present) {
    // The agent may have looked at one just as it left. It adjusts none that is leaving.
    const bool is_missed = sitting.is_adjusting ? !answer.outcome : node_.kernel().find(pid) == nullptr;
    if (is_missed) sitting.absent.push_back(pid);
  }
  if (sitting.refusal) answer.outcome = sitting.refusal;
  node_.post().send(sitting.asker, Portraits{sitting.batch, std::move(answer.portraits), sitting.absent,
                                             std::move(answer.outcome), std::move(sitting.homes)});
}

void Census::on_agent_lost(const agent::AgentLink& link) {
  std::vector<std::uint64_t> unanswered;
  for (const auto& [id, sitting] : sittings_) {
    if (sitting.agent == &link) unanswered.push_back(id);
  }
  for (const std::uint64_t id : unanswered) on_portrayed(link, {.id = id});
}

}  // namespace vproc::procview
