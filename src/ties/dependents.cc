#include "ties/dependents.h"

namespace vproc::ties {
namespace {

using Use = Bond::Use;

constexpr Duration patience = 1s;

// Calls `visit` with the two entries of each thing that is in both, at a cost that goes by the smaller.
template <class Visit>
void for_each_in_both(const Things& ours, Things& theirs, Visit visit) {
  if (ours.size() < theirs.size()) {
    for (const auto& our : ours) {
      if (const auto their = theirs.find(our.first); their != theirs.end()) visit(our, their->second);
    }
    return;
  }
  for (auto& [thing, bond] : theirs) {
    if (const auto our = ours.find(thing); our != ours.end()) visit(*our, bond);
  }
}

auto first_below(const Things& things, const std::string& folder) {
  const auto first = things.lower_bound({Thing::Kind::file, folder + '/'});
  return first != things.end() && first->first.name.starts_with(folder + '/') ? first : things.end();
}

}  // namespace

struct Dependents::Ask {
  static constexpr std::string_view name = "AskForDependents";
  std::uint64_t token;
  JobId job;
  Pid process;
  Things things;
  bool is_done;
};
struct Dependents::Tell {
  static constexpr std::string_view name = "DependentsFound";
  std::uint64_t token;
  Findings findings;
};

Dependents::Dependents(Roster& roster, Timers& timers, Post& post, Kernel& kernel)
    : roster_(roster), timers_(timers), post_(post), kernel_(kernel), patience_(timers, [this] {
        give_up_on_silent_nodes();
      }) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) { post_.send(from, Tell{ask.token, look(ask)}); });
  post.on<Tell>([this](Incarnation, const Tell& tell) { on(tell); });
}

void Dependents::find(JobId job, Pid process, Things things, bool is_done,
                      std::function<void(Findings)> done) {
  const Ask ask{++last_token_, job, process, std::move(things), is_done};
  Question& question =
      questions_[ask.token] = {.done = std::move(done), .deadline = timers_.now() + patience};
  for (const Member& member : roster_.view().members) {
    if (member.machine != roster_.machine()) continue;
    ++question.awaited;
    post_.send(member.node, ask);
  }
  patience_.set_within(patience);
}

Dependents::Findings Dependents::look(const Ask& ask) {
  Findings found;
  std::size_t steps = 0;
  std::set<const Things*> seen;
  std::set<std::string> given_folders;
  for (const Vproc* other : kernel_.residents()) {
    const Ties* ties = Kernel::ties_of(*other);
    if (ties == nullptr || other->pid() == ask.process) continue;
    const bool is_alive = !other->must_yield() || Kernel::is_stopped(*other);
    const bool is_relative = other->job().id == ask.job;
    if (is_alive && ask.things.contains({Thing::Kind::file, ties->surroundings.directory}))
      found.used.insert(ties->surroundings.directory);
    if (ties->things() == nullptr || (is_alive && !seen.insert(ties->things().get()).second)) continue;
    steps += std::min(ask.things.size(), ties->things()->size());
    if (steps > most_steps) return {.is_whole = false, .survivor = found.survivor};
    for_each_in_both(ask.things, *ties->things(), [&](const Things::value_type& ours, Bond& theirs) {
      const auto& [thing, bond] = ours;
      if (!is_alive && !theirs.is_left_by(other->pid())) return;
      found.used.insert(thing.name);
      if (is_alive && is_relative) found.survivor = other->pid();
      if (ask.is_done && is_relative && theirs.use == Use::touched && theirs.maker == bond.maker)
        theirs.use = bond.use;
      // One who was given a file is tied to its folder too, but has no use for the rest of that.
      if (theirs.use == Use::given && first_below(*ties->things(), thing.name) == ties->things()->end())
        given_folders.insert(thing.name);
    });
  }
  for (const std::string& folder : given_folders) {
    for (auto inner = first_below(ask.things, folder);
         inner != ask.things.end() && inner->first.name.starts_with(folder + '/'); ++inner)
      found.used.insert(inner->first.name);
  }
  return found;
}

void Dependents::on(const Tell& tell) {
  const auto entry = questions_.find(tell.token);
  if (entry == questions_.end()) return;
  Findings& findings = entry->second.findings;
  findings.used.insert(tell.findings.used.begin(), tell.findings.used.end());
  findings.is_whole &= tell.findings.is_whole;
  if (!findings.survivor) findings.survivor = tell.findings.survivor;
  if (--entry->second.awaited != 0) return;
  const auto answered = questions_.extract(entry);
  answered.mapped().done(std::move(findings));
}

void Dependents::give_up_on_silent_nodes() {
  while (!questions_.empty() && questions_.begin()->second.deadline <= timers_.now()) {
    const auto late = questions_.extract(questions_.begin());
    late.mapped().findings.is_whole = false;
    late.mapped().done(std::move(late.mapped().findings));
  }
  if (!questions_.empty()) patience_.set_within(questions_.begin()->second.deadline - timers_.now());
}

}  // namespace vproc::ties
