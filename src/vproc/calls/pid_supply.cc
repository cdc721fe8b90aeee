#include "vproc/calls/pid_supply.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

// A large family leaves early, so that the rest are left to those that cannot move, and to new jobs.
constexpr std::size_t large_family = 64;
constexpr std::size_t most_candidates = 8, most_on_this_machine = 2;
constexpr Duration review_period = 100ms;
constexpr Duration stay = 5s;

// A job of 200,000 that has a node to itself never comes so low. Plenty is far more, so no parent comes back.
std::uint32_t few_of(std::uint32_t serials) { return serials / 10; }
std::uint32_t plenty_of(std::uint32_t serials) { return serials / 5 + large_family; }

}  // namespace

struct PidSupply::Ask {
  static constexpr std::string_view name = "AskForPids";
  Pid parent;
  Uid user{};
};
struct PidSupply::Answer {
  static constexpr std::string_view name = "PidsLeft";
  Pid parent;
  bool has_plenty = false;
};

PidSupply::PidSupply(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker,
                     Residents& residents, Courier& courier, std::uint32_t serials)
    : roster_(roster),
      timers_(timers),
      post_(post),
      tracker_(tracker),
      residents_(residents),
      courier_(courier),
      serials_(serials),
      review_timer_(timers, [this] { review(); }) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    post_.send(from, Answer{ask.parent, tracker_.pids_left_for(ask.user) >= plenty_of(serials_)});
  });
  post.on<Answer>([this](Incarnation from, const Answer& answer) { on(from.node, answer); });
}

bool PidSupply::holds_up(Pid parent) const {
  const auto search = searches_.find(parent);
  return search != searches_.end() && search->second.step != Search::Step::due;
}

void PidSupply::on_forked(const Resident& parent) {
  if (tracker_.pids_left_for(parent.job().uid) >= few_of(serials_)) return;
  if (parent.children && parent.children->entries().size() >= large_family && may_seek(parent))
    open_search(parent);
}

bool PidSupply::seek_elsewhere(const Resident& parent) {
  if (!may_seek(parent)) return false;
  Search& search = open_search(parent);
  if (search.candidates.empty()) return false;
  ask(parent.pv.pid, search);
  return true;
}

// A need's processes stay in its room.
bool PidSupply::may_seek(const Resident& parent) const {
  return plenty_of(serials_) < serials_ && parent.job().place != PlacePolicy::here && !parent.is_tenant() &&
         !staying_until_.contains(parent.pv.pid);
}

PidSupply::Search& PidSupply::open_search(const Resident& parent) {
  const auto [search, is_new] = searches_.try_emplace(parent.pv.pid);
  if (is_new) search->second = {parent.job().uid, choose_candidates(parent.pv.pid)};
  review_timer_.set_within(0s);
  return search->second;
}

// This machine's come first, since nothing ties a process to its node. Each parent begins elsewhere.
std::vector<NodeId> PidSupply::choose_candidates(Pid parent) const {
  std::vector<NodeId> others = nodes_in(roster_.open());
  std::erase(others, roster_.here());
  if (others.empty()) return {};
  const std::size_t first =
      (parent.number * 2654435761U + timers_.now().time_since_epoch() / stay) % others.size();
  std::ranges::rotate(others, others.begin() + static_cast<std::ptrdiff_t>(first));
  std::size_t near = 0;
  std::vector<NodeId> chosen;
  for (const NodeId node : others) {
    if (near < most_on_this_machine && roster_.is_on_this_machine(node)) {
      chosen.insert(chosen.end(), node);
      ++near;
    } else if (chosen.size() - near < most_candidates) {
      chosen.insert(chosen.begin(), node);
    }
  }
  return chosen;
}

void PidSupply::ask(Pid parent, Search& search) {
  search.step = Search::Step::asking;
  post_.send(search.candidates.back(), Ask{parent, search.user});
}

// A shell gives no child the PID of one that it has not waited for, so such a node's plenty is of no use to
// it.
bool PidSupply::remembers_much_of(const Resident& parent, NodeId origin) const {
  std::uint32_t remembered = 0;
  for (std::uint32_t serial = 0; serial < serials_ && remembered < few_of(serials_); ++serial)
    remembered += parent.pproc->remembers_child(first_pid_of(origin) + serial) ? 1 : 0;
  return remembered == few_of(serials_);
}

void PidSupply::on(NodeId from, const Answer& answer) {
  const auto found = searches_.find(answer.parent);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (search.step != Search::Step::asking || search.candidates.back() != from) return;
  const Resident* parent = residents_.find(answer.parent);
  if (!answer.has_plenty || parent == nullptr || parent->state.has_finished() ||
      remembers_much_of(*parent, from))
    return try_next(answer.parent);
  RARE("a parent leaves a node that is short of PIDs");
  search.step = Search::Step::moving;
  courier_.send(
      answer.parent, request::Move{root_uid, from},
      [this, pid = answer.parent](const request::Answer& result, NodeId) {
        if (result.error) return try_next(pid);
        searches_.erase(pid);
        residents_.wake(pid);  // It may have come back meanwhile.
      },
      roster_.here());
}

void PidSupply::try_next(Pid parent) {
  Search& search = searches_.at(parent);
  if (!search.candidates.empty()) search.candidates.pop_back();
  const bool is_here = residents_.find(parent) != nullptr;
  if (is_here && !search.candidates.empty()) return ask(parent, search);
  searches_.erase(parent);
  if (!is_here) return;
  staying_until_[parent] = timers_.now() + stay;
  review_timer_.set_within(stay);
  residents_.wake(parent);
}

// A question is repeated, since its node may have started again.
void PidSupply::review() {
  absl::erase_if(staying_until_, [this](const auto& entry) { return entry.second <= timers_.now(); });
  std::vector<Pid> in_vain;
  for (auto& [parent, search] : searches_) {
    if (search.step == Search::Step::moving) continue;
    if (search.candidates.empty() || !roster_.accepts_work(search.candidates.back())) {
      in_vain.push_back(parent);
    } else {
      ask(parent, search);
    }
  }
  for (const Pid parent : in_vain) try_next(parent);
  if (size() != 0) review_timer_.set(review_period);
}

}  // namespace vproc
