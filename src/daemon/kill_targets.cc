#include "daemon/kill_targets.h"

#include <algorithm>

namespace vproc {

struct KillTargets::Bind {
  static constexpr std::string_view name = "BindKill";
  std::uint64_t token;
  Binding binding;
  ViewNumber view;
};
struct KillTargets::Bound {
  static constexpr std::string_view name = "KillBound";
  std::uint64_t token;
  Pid target;
  ViewNumber view;  // Of the question.
};
struct KillTargets::Copy {
  static constexpr std::string_view name = "KillTargets";
  std::vector<Binding> bindings;
};

KillTargets::KillTargets(Roster& roster, Post& post) : roster_(roster), post_(post) {
  post.on<Bind>([this](Incarnation from, const Bind& bind) {
    post_.send(from, Bound{bind.token, note(bind.binding), bind.view}, Urgency::prompt, Bearing::none());
  });
  post.on<Bound>([this](Incarnation from, const Bound& answer) { on(from, answer); });
  post.on<Copy>([this](Incarnation, const Copy& copy) {
    for (const Binding& binding : copy.bindings) note(binding);
  });
  roster.on_change([this](const ViewChange&) { on_view(); });
}

void KillTargets::bind(Uid user, std::uint64_t call, Pid target, Done done) {
  const std::uint64_t token = ++last_token_;
  ask(token, questions_[token] = {{user, call, target}, std::move(done), {}});
}

Pid KillTargets::note(const Binding& binding) {
  Table& table = tables_[binding.user];
  const auto [known, is_new] = table.targets.try_emplace(binding.call, binding.target);
  const Pid first = known->second;
  if (is_new) table.in_order.push_back(binding.call);
  if (table.in_order.size() > most_for_a_user) {
    table.targets.erase(table.in_order.front());
    table.in_order.pop_front();
  }
  return first;
}

void KillTargets::ask(std::uint64_t token, Question& question) {
  question.agreed.reset();
  for (const NodeId node : roster_.view().coordinators)
    post_.send(node, Bind{token, question.binding, roster_.view().number}, Urgency::prompt, Bearing::none());
}

void KillTargets::on(Incarnation from, const Bound& answer) {
  const auto found = questions_.find(answer.token);
  if (found == questions_.end() || answer.view != roster_.view().number) return;
  Question& question = found->second;
  const bool is_meant = answer.target == question.binding.target;
  question.agreed.set(number_of(from.node));
  if (is_meant && 2 * question.agreed.count() <= roster_.view().coordinators.size()) return;
  note({question.binding.user, question.binding.call, answer.target});
  questions_.extract(found).mapped().done(is_meant);
}

void KillTargets::on_view() {
  const std::vector<Incarnation> former = std::exchange(coordinators_, {});
  for (const NodeId node : roster_.view().coordinators) {
    if (!roster_.is_up(node)) continue;
    const Incarnation coordinator = coordinators_.emplace_back(roster_.incarnation_of(node));
    if (node != roster_.here() && std::ranges::count(former, coordinator) == 0) copy_to(coordinator);
  }
  for (auto& [token, question] : questions_) ask(token, question);
}

void KillTargets::copy_to(Incarnation coordinator) {
  for (const auto& [user, table] : tables_) {
    Copy copy;
    for (const std::uint64_t call : table.in_order)
      copy.bindings.push_back({user, call, table.targets.at(call)});
    post_.send(coordinator, copy, Urgency::prompt, Bearing::none());
  }
}

}  // namespace vproc
