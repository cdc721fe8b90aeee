#include "streams/home/recovery.h"

#include "base/invariant.h"
#include "streams/home/reopening.h"

namespace vproc::streams {

Recovery::Recovery(Roster& roster, Post& post, Barrier& barrier, Homes& homes, FileSystem& files,
                   Assurances assurances)
    : roster_(roster), post_(post), homes_(homes), files_(files), assurances_(std::move(assurances)) {
  roster.on_change([this](const ViewChange&) {
    become_heir();
    make_homes_known();
  });
  barrier.add_participant([this](Barrier::Done done) {
    on_all_noted_ = std::move(done);
    report_if_noted();
  });
  post.on<CandidateNoted>([this](Incarnation, CandidateNoted message) {
    if (message.view != roster_.view().number || unnoted_ == 0) return;
    --unnoted_;
    report_if_noted();
  });
  post.on<Ruling>([this](Incarnation, const Ruling& ruling) {
    if (ruling.view == roster_.view().number) on_ruling(ruling);
  });
}

void Recovery::become_heir() {
  for (auto& [id, copy] : homes_.deputies().take_copies_of_dead_homes()) {
    if (homes_.find(id) != nullptr) continue;
    if (copy.record.error == 0 && !copy.is_on_this_machine && files_.is_local(copy.record.place.path))
      copy.record.error = ENOENT;
    auto heir = std::make_shared<Home>(
        Home{.id = id, .moves = copy.moves + 1, .account = std::move(copy.account), .is_heir = true});
    heir->open = std::make_unique<OpenFile>(OpenFile{
        .job = std::move(copy.job), .path = copy.record.place.path, .record = std::move(copy.record)});
    heir->holders.in.insert(unknown_holder);
    heir->former_homes = {unknown_holder};
    homes_.arrive(heir);
  }
  for (Assurance& assurance : assurances_()) {
    if (homes_.find(assurance.stream) != nullptr) continue;
    auto heir =
        std::make_shared<Home>(Home{.id = assurance.stream, .moves = assurance.moves + 1, .is_heir = true});
    heir->holders = {{unknown_holder}, {unknown_holder}};
    heir->served = heir->served_elsewhere = std::move(assurance.served);
    heir->account = std::move(assurance.account);
    heir->account.loan.reset();
    heir->account.is_nonblocking = {};  // It may have changed since.
    heir->former_homes = {unknown_holder};
    homes_.arrive(heir);
  }
}

void Recovery::make_homes_known() {
  unnoted_ = 0;
  const auto is_dead = [this](Incarnation node) { return !roster_.is_alive(node); };
  for (const auto& [id, home] : homes_.all()) {
    const bool has_dead_address = std::ranges::any_of(home->former_homes, is_dead);
    if (has_dead_address || (home->moves != 0 && !home->ghosts.empty())) stand(*home, !home->ghosts.empty());
    // A former home may have died before it told the holders of this one, or with a release on its way.
    if (has_dead_address && !home->is_heir && !home->moved_from &&
        roster_.last_loss() == roster_.view().number)
      homes_.announce(*home, {roster_.self(), home->moves});
  }
}

void Recovery::stand(Home& home, bool wants_ruling) {
  if (home.moved_from) {
    home.deferred.push_back([this, id = home.id] {
      if (const auto confirmed = homes_.find(id)) stand(*confirmed, true);
    });
  }
  ++unnoted_;
  post_.send(arbiter_of(roster_, home.id),
             Candidate{roster_.view().number, home.id, home.moves, !home.is_heir, !home.open, wants_ruling,
                       home.moved_from.has_value(), home.open && home.open->record.is_reserves});
}

void Recovery::report_if_noted() {
  if (unnoted_ == 0 && on_all_noted_) std::exchange(on_all_noted_, nullptr)();
}

void Recovery::on_ruling(const Ruling& ruling) {
  const auto home = homes_.find(ruling.id);
  if (home == nullptr) return;
  if (home->moving_to) return home->deferred.push_back([this, ruling] { on_ruling(ruling); });
  if (ruling.moves != home->moves) return;  // It has left this node since, and come back.
  if (!ruling.is_chosen) return homes_.give_up(*home, lost_stream);
  for (const auto& [node, claim] : ruling.claims) {
    if (!home->is_closed(claim.end.side)) home->add_holder(claim.end.side, node, claim.token);
  }
  home->ruled_up_to = std::max(home->ruled_up_to, ruling.covers);
  if (home->is_heir && home->open) inherit(home, ruling);
  if (homes_.find(ruling.id) != home) return;  // It was given up at once, and its holders have been told why.
  // To every holder: one that told a dead home of its release says so again.
  homes_.announce(*home, {roster_.self(), home->moves});
  if (home->is_heir) make_again(*home);
  homes_.drop_dead_holders(*home);
  if (homes_.find(ruling.id) == home && !home->ghosts.empty()) stand(*home, true);
}

// Its readers go on believing the dead home's assurance until they hear of this one, so all count as assured.
void Recovery::make_again(Home& pipe) {
  RARE("streams: a reader makes a dead home's pipe again");
  pipe.is_heir = false;
  pipe.exposure.is_exposed = false;
  absl::erase_if(pipe.account.creditors, [&](Incarnation node) { return !pipe.holders.out.contains(node); });
  homes_.exposure().assure_all(pipe);
  homes_.resume(pipe);
}

void Recovery::inherit(const std::shared_ptr<Home>& home, const Ruling& ruling) {
  RARE("streams: a deputy inherits a file");
  home->is_heir = false;
  OpenFile& open = *home->open;
  UnansweredWrites writes;
  for (const auto& [node, claim] : ruling.claims) {
    for (const auto& [token, data] : claim.writes) {
      const RequestName name{node, token};
      const bool may_be_begun = open.record.is_reserves || open.record.begun.contains(name);
      if (may_be_begun && !open.record.answers.contains(name)) writes[name] = data;
    }
  }
  open.record.begun.clear();
  open.record.is_reserves = false;
  reopen_after_death(files_, open.job, open.record, std::move(writes),
                     lifetime_.guard([this, weak = std::weak_ptr(home)](OrErrno<Inheritance> inherited) {
                       const auto still_open = weak.lock();
                       if (still_open == nullptr) return;
                       if (!inherited) return homes_.give_up(*still_open, inherited.error());
                       still_open->open->file = std::move(inherited->file);
                       still_open->open->record.answers.merge(inherited->answers);
                       still_open->open->record.is_lent = false;
                       if ((still_open->open->record.place.flags & O_APPEND) != 0)
                         homes_.gather_log(still_open);
                       homes_.resume(*still_open);
                     }));
}

}  // namespace vproc::streams
