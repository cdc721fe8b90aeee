#include "likeness/lock_witnesses.h"

#include <algorithm>

namespace vproc::likeness {
namespace {

constexpr std::size_t most_witnesses = 32;
constexpr Duration next_witness_after = 300ms, patience = 3s;  // A witness's mount may have stalled.

}  // namespace

struct LockWitnesses::Ask {
  static constexpr std::string_view name = "AskIfLockShows";
  std::uint64_t id = 0;
  Job job;
  local::TestLock test;
};

struct LockWitnesses::Told {
  static constexpr std::string_view name = "LockShows";
  std::uint64_t id = 0;
  std::optional<bool> is_seen;
};

LockWitnesses::LockWitnesses(const Roster& roster, Timers& timers, Post& post, FileSystem& files)
    : roster_(roster), timers_(timers), post_(post), review_timer_(timers, [this] { review(); }) {
  post.on<Ask>([this, &files](Incarnation from, const Ask& ask) {
    files.tend(ask.job, ask.test,
               lifetime_.guard([this, from, id = ask.id](const OrErrno<local::Reply>& reply) {
                 Told told{id};
                 if (reply && !reply->exist.empty()) told.is_seen = reply->exist.front() != 0;
                 post_.send(from, told);
               }));
  });
  post.on<Told>([this](Incarnation, const Told& told) {
    const auto inquiry = inquiries_.find(told.id);
    if (inquiry == inquiries_.end()) return;
    if (told.is_seen) return inquiries_.extract(inquiry).mapped().done(told.is_seen);
    --inquiry->second.unanswered;
    ask_next(told.id);
  });
}

// One node of each other machine. The job's model is the likeliest to have the mount.
std::vector<NodeId> LockWitnesses::choose_witnesses(const Job& job) const {
  std::vector<NodeId> chosen;
  std::set<std::string_view> machines{roster_.machine()};
  if (const NodeId model = roster_.peer_on(job.home, job.id.number);
      model != no_node && machines.insert(job.home).second)
    chosen.push_back(model);
  const auto& members = roster_.view().members;
  for (std::size_t i = 0; i < members.size() && chosen.size() < most_witnesses; ++i) {
    const Member& member = members[(job.id.number + i) % members.size()];
    if (member.takes_work && machines.insert(member.machine).second) chosen.push_back(member.node);
  }
  std::ranges::reverse(chosen);
  return chosen;
}

void LockWitnesses::ask(const Job& job, local::TestLock test, Done done) {
  inquiries_[++last_id_] = {job, std::move(test), std::move(done), timers_.now() + patience,
                            choose_witnesses(job)};
  review_timer_.set_within(next_witness_after);
  ask_next(last_id_);
}

void LockWitnesses::ask_next(std::uint64_t id) {
  Inquiry& inquiry = inquiries_.at(id);
  std::erase_if(inquiry.unasked, [this](NodeId node) { return !roster_.is_up(node); });
  if (timers_.now() >= inquiry.until || (inquiry.unasked.empty() && inquiry.unanswered == 0))
    return inquiries_.extract(id).mapped().done(std::nullopt);
  if (inquiry.unasked.empty()) return;
  post_.send(inquiry.unasked.back(), Ask{id, inquiry.job, inquiry.test});
  inquiry.unasked.pop_back();
  ++inquiry.unanswered;
}

void LockWitnesses::review() {
  for (auto inquiry = inquiries_.begin(); inquiry != inquiries_.end();) ask_next((inquiry++)->first);
  if (!inquiries_.empty()) review_timer_.set(next_witness_after);
}

}  // namespace vproc::likeness
