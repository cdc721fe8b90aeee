#include "jobs/owed_outputs.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr std::size_t most_debts = 4096;
constexpr Duration gathering_time = 2ms;  // Less than it takes to store a job's end and to begin another.

}  // namespace

struct OwedOutputs::News {
  static constexpr std::string_view name = "OutputsAreOwed";
  std::vector<Debt> debts;
  bool is_for_all = false;
};

OwedOutputs::OwedOutputs(const Roster& roster, Timers& timers, Post& post)
    : roster_(roster), post_(post), timer_(timers, [this] { pass_on(); }) {
  post.on<News>([this](Incarnation, const News& news) {
    if (!news.is_for_all)
      return void(std::ranges::for_each(news.debts, std::bind_front(&OwedOutputs::note, this)));
    std::ranges::copy(news.debts, std::back_inserter(to_pass_on_));
    timer_.set_within(gathering_time);
  });
}

void OwedOutputs::tell_all(JobId job, Digests outputs) {
  const std::vector<NodeId>& coordinators = roster_.view().coordinators;
  const auto first = std::ranges::find_if(
      coordinators, [this](NodeId node) { return roster_.is_up(node) && !roster_.is_suspect(node); });
  if (outputs.empty()) return;
  post_.send(first != coordinators.end() ? *first : roster_.here(),
             News{{{job, roster_.here(), std::move(outputs)}}, true});
}

void OwedOutputs::tell(const NodeSet& nodes, JobId job, Digests outputs) {
  if (outputs.empty()) return;
  const News news{{{job, roster_.here(), std::move(outputs)}}};
  for (const Member& member : roster_.view().members) {
    if (nodes.test(number_of(member.node))) post_.send(member.node, news);
  }
}

void OwedOutputs::pass_on() {
  const News news{std::exchange(to_pass_on_, {})};
  for (const Member& member : roster_.view().members) post_.send(member.node, news);
}

void OwedOutputs::note(const Debt& debt) {
  if (owed_.size() == most_debts) owed_.pop_front();
  owed_.push_back({{debt.job, debt.node}, {.outputs = {debt.outputs.begin(), debt.outputs.end()}}});
  all_.outputs.insert(debt.outputs.begin(), debt.outputs.end());
  if (++debts_in_all_ < 2 * most_debts) return;
  all_ = {};
  debts_in_all_ = owed_.size();
  for (const auto& [debtor, remains] : owed_)
    all_.outputs.insert(remains.outputs.begin(), remains.outputs.end());
}

// The machine of a node that has died sends nothing until it has discarded what that owed.
std::vector<OwedOutputs::Debtor> OwedOutputs::debtors_of(const WorkingFolder& folder,
                                                         const room::NeedFiles& files) {
  std::vector<Debtor> debtors;
  if (!all_.bear_on(folder, files)) return debtors;
  std::erase_if(owed_, [this](const auto& entry) { return !roster_.is_up(entry.first.second); });
  for (const auto& [debtor, remains] : owed_) {
    if (remains.bear_on(folder, files)) debtors.push_back(debtor);
  }
  return debtors;
}

void OwedOutputs::forget(JobId job, NodeId node) {
  std::erase_if(owed_, [&](const auto& entry) { return entry.first == Debtor(job, node); });
  if (owed_.empty()) all_ = {};
}

}  // namespace vproc
