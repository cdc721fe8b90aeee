#include "streams/home/handover.h"

#include <system_error>

#include "base/invariant.h"
#include "streams/home/reopening.h"

namespace vproc::streams {
namespace {

constexpr Duration stray_delay = 5ms;  // Most pipes that a reader leaves to their writers are closed by then.
constexpr Duration stray_interval = 250ms;

}  // namespace

struct Handover::Adopt {
  static constexpr std::string_view name = "AdoptStream";
  struct File {
    Job job;
    FilePlace place;
    Answers answers;
    bool is_for_lock = false;
  };
  StreamId id;
  ViewNumber view = 0;
  std::uint32_t moves = 0;
  Holders holders;
  std::variant<ByteQueue, File> contents;
  LastServed served;
  std::optional<Uid> payer;
  Account account;
  absl::btree_set<Incarnation> former_homes;
  BySide<LastServed> holds;
};
struct Handover::Adopted {
  static constexpr std::string_view name = "StreamAdopted";
  StreamId id;
  int error = 0;
  bool makes_deputy = false;  // Of the former home.
};
struct Handover::Departed {
  static constexpr std::string_view name = "StreamDeparted";
  StreamId id;
};

Handover::Handover(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes,
                   FileSystem& files, MemoryOf memory_of)
    : roster_(roster),
      post_(post),
      homes_(homes),
      files_(files),
      memory_of_(std::move(memory_of)),
      stray_timer_(timers, [this] { follow_readers(); }) {
  post.on<Adopt>([this](Incarnation from, Adopt offer) { adopt(from, std::move(offer)); });
  post.on<Adopted>([this](Incarnation from, Adopted outcome) { conclude(from, outcome); });
  post.on<Departed>([this](Incarnation from, Departed message) {
    const auto home = homes_.find(message.id);
    if (home != nullptr && home->moved_from == from) homes_.confirm_arrival(home);
  });
  homes.on_stray_pipe([this](const StreamId& id) {
    strays_.insert(id);
    const bool is_used_here = homes_.find(id)->is_held_by(roster_.self());
    stray_timer_.set_within(is_used_here ? stray_delay : 0ns);
  });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
  barrier.add_participant([this](Barrier::Done done) {
    on_all_concluded_ = std::move(done);
    report_if_concluded();
  });
}

// A new home would know nothing of the debts here. Only a drain does not wait for a silent client.
bool Handover::can_move(const Home& home) const {
  const auto holds_up = [this](JobId job, Debt debt) {
    if (debt == 0) return false;
    const Backlogs::Standing standing = homes_.backlogs->standing(job, debt);
    return standing == Backlogs::Standing::pending ||
           (standing == Backlogs::Standing::stalled && !roster_.is_draining(roster_.here()));
  };
  if (home.in_kernel && holds_up(home.in_kernel->job, homes_.debt_of_programs(home.in_kernel->job)))
    return false;
  // A verdict can release an offer before its node has been noted as a ghost.
  const auto is_dead = [this](Incarnation node) { return !roster_.is_alive(node); };
  if (std::ranges::any_of(home.holders.in, is_dead) || std::ranges::any_of(home.holders.out, is_dead) ||
      (home.account.loan && is_dead(home.account.loan->read.node)))
    return false;
  return home.is_serving() && home.ghosts.empty() && !home.moved_from && home.unanswered_closes.empty() &&
         !holds_up(home.debtor, home.debt);
}

// Real programs use a kernel pipe, or the kernel's own offset in a file, and are not counted as holders once
// they run.
bool Handover::may_have_real_user(const Home& home, const absl::btree_set<JobId>& jobs_with_programs) const {
  if (!home.open && !home.in_kernel) return false;
  if (home.in_kernel && !home.in_kernel->has_real_reader && !home.in_kernel->has_real_writer) return false;
  return jobs_with_programs.contains(home.open ? home.open->job.id : home.in_kernel->job);
}

const Member* Handover::suitable(NodeId node) const {
  return node != roster_.here() && roster_.accepts_work(node) ? roster_.find(node) : nullptr;
}

const Member* Handover::suitable_holder(const Home& home, Direction side) const {
  for (const Incarnation holder : home.holders[side]) {
    if (const Member* member = suitable(holder.node)) return member;
  }
  return nullptr;
}

// A backlog may wait for a silent client, so the ends that only it holds do not keep a home here.
void Handover::evacuate(const std::function<NodeId()>& choose, const absl::btree_set<End>& held_by_backlogs) {
  const absl::btree_set<JobId> jobs = homes_.jobs_with_programs();
  for (const auto& [id, home] : Homes::Table(homes_.all())) {
    const auto is_in_use = [&, &stream = *home](Direction side) {
      return stream.holders[side].contains(roster_.self()) && !held_by_backlogs.contains({stream.id, side});
    };
    if (!can_move(*home) || std::ranges::any_of(both_sides, is_in_use) || may_have_real_user(*home, jobs))
      continue;
    const Member* to = suitable_holder(*home, Direction::in);
    if (to == nullptr) to = suitable_holder(*home, Direction::out);
    if (to == nullptr) to = suitable(choose());
    if (to != nullptr && may_close_unseen(home)) offer(home, *to);
  }
}

// A hot folder would take a file that we close for a finished one. Each answer serves one offer.
bool Handover::may_close_unseen(const std::shared_ptr<Home>& home) {
  using enum OpenFile::Watchers;
  if (!home->has_regular_file()) return true;
  if (home->open->watchers == unknown) {
    home->open->watchers = sought;
    home->open->file->call({FileCall::Kind::may_close_unseen},
                           [weak = std::weak_ptr(home)](const OrErrno<std::string>& answer) {
                             const auto still_open = weak.lock();
                             if (still_open == nullptr) return;
                             const bool is_watched = !answer && answer.error() == close_is_watched;
                             still_open->open->watchers = is_watched ? unknown : none;
                             if (is_watched) still_open->open->immovable = close_is_watched;
                           });
  }
  if (home->open->watchers != none) return false;
  home->open->watchers = unknown;
  return true;
}

bool Handover::send_file(const std::shared_ptr<Home>& home, NodeId to, std::function<void()> done) {
  if (!can_move(*home) || !roster_.is_up(to)) return false;
  home->deferred.push_back(std::move(done));
  offer(home, *roster_.find(to));
  return true;
}

void Handover::follow_readers() {
  std::optional<absl::btree_set<JobId>> jobs;
  for (const StreamId& id : std::exchange(strays_, {})) {
    const auto pipe = homes_.find(id);
    if (pipe == nullptr || !pipe->is_stray_at(roster_.self())) continue;
    strays_.insert(id);
    stray_timer_.set_within(stray_interval);
    if (pipe->in_kernel && !jobs) jobs = homes_.jobs_with_programs();
    if (!can_move(*pipe)) continue;
    if (pipe->in_kernel && (pipe->is_held_by(roster_.self()) || may_have_real_user(*pipe, *jobs))) continue;
    if (const Member* to = suitable_holder(*pipe, Direction::in)) offer(pipe, *to);
  }
}

// The pipe's writers will not die with its new home. That node gets its own warning ahead of the offer.
bool Handover::has_warned_readers(const std::shared_ptr<Home>& pipe, const Member& to) {
  homes_.exposure().expose(*pipe);
  const auto is_new_home = [&](Incarnation reader) { return reader.node == to.node; };
  if (std::ranges::all_of(pipe->exposure.assured, is_new_home)) return true;
  return homes_.exposure().expose(*pipe, [this, id = pipe->id, node = to.node] {
    const auto still_here = homes_.find(id);
    const Member* member = suitable(node);
    if (still_here != nullptr && member != nullptr && can_move(*still_here) && !still_here->in_kernel)
      offer(still_here, *member);
  });
}

void Handover::offer(const std::shared_ptr<Home>& home, const Member& to) {
  if (home->in_kernel) homes_.take_from_kernel(home);
  if (home->in_kernel) return;  // It is offered in a later round.
  if (!home->open && !has_warned_readers(home, to)) return;
  home->moving_to = {to.node, to.since};
  if (!home->open) return send_offer(*home, {});
  if (homes_.hooks != nullptr) homes_.hooks->file_leaving(home->open->job.id);
  const auto if_still_moving = [this, weak = std::weak_ptr(home), view = roster_.view().number] {
    return view == roster_.view().number ? weak.lock() : nullptr;
  };
  home->open->file->locate(lifetime_.guard([=, this, id = home->id](const OrErrno<FilePlace>& place) {
    if (const auto still_open = homes_.find(id)) homes_.deputies().check_flush(*still_open, place);
    const auto file = if_still_moving();
    if (file == nullptr) return;
    // The answers to its last calls must leave first.
    homes_.deputies().await_record(file, {.proceed = [=, this](const Answer&) {
                                     if (const auto idle = if_still_moving())
                                       send_offer(*idle, idle->open->unless_locked(place));
                                   }});
  }));
}

void Handover::send_offer(Home& home, const OrErrno<FilePlace>& place) {
  const Incarnation to = *home.moving_to;
  sent_[home.id] = to;
  if (!place) return conclude(to, {home.id, place.error()});
  INVARIANT(home.ghosts.empty(), "a stream is offered while it may have holders that it does not know of");
  INVARIANT(!home.open || home.open->reads_ahead == 0, "{} is offered before what was read ahead is put back",
            home.open->path);
  Adopt offer{home.id,    roster_.view().number, home.moves + 1,      home.holders,
              home.bytes, home.served,           home.charge.payer(), home.account};
  offer.former_homes = home.former_homes;
  offer.holds = home.holds;
  if (home.open) {
    home.open->record.place = *place;
    offer.contents = Adopt::File{home.open->job, *place, home.open->record.answers, home.open->is_for_lock};
  }
  post_.send(to, offer);
}

void Handover::adopt(Incarnation from, Adopt offer) {
  const auto* offered = std::get_if<Adopt::File>(&offer.contents);
  const bool is_log = offered != nullptr && (offered->place.flags & O_APPEND) != 0;
  const bool is_welcome =
      roster_.is_open(roster_.here()) || (is_log && homes_.keeps_log(offered->place.log, from.node));
  if (!is_welcome || offer.view != roster_.view().number || homes_.find(offer.id) != nullptr)
    return post_.send(from, Adopted{offer.id, EAGAIN});
  auto home = std::make_shared<Home>(Home{.id = offer.id,
                                          .moves = offer.moves,
                                          .holders = std::move(offer.holders),
                                          .account = std::move(offer.account),
                                          .moved_from = from,
                                          .holds = std::move(offer.holds),
                                          .former_homes = std::move(offer.former_homes)});
  home->former_homes.insert(from);
  const auto accept = [this, home, from, is_log] {
    PROTOCOL_INVARIANT(homes_.find(home->id) == nullptr, "a stream is adopted by the node that is its home");
    const bool makes_deputy = is_log && home->holders.in.contains(from);
    if (makes_deputy) homes_.deputies().appoint_former_home(home);
    homes_.arrive(home);
    post_.send(from, Adopted{home->id, 0, makes_deputy});
  };
  if (auto* bytes = std::get_if<ByteQueue>(&offer.contents)) {
    home->bytes = std::move(*bytes);
    if (offer.payer) home->charge = Charge(&memory_of_(*offer.payer));
    home->served = home->served_elsewhere = std::move(offer.served);
    return accept();
  }
  auto& [job, place, answers, is_for_lock] = std::get<Adopt::File>(offer.contents);
  // Inode numbers are alike on machines that were set up alike.
  if (files_.is_local(place.path) && !roster_.is_on_this_machine(from.node))
    return post_.send(from, Adopted{home->id, EXDEV});
  home->open = std::make_unique<OpenFile>(
      OpenFile{.job = job, .path = place.path, .record = {.place = place, .answers = std::move(answers)}});
  home->open->log_name = place.log;
  home->open->is_for_lock = is_for_lock;
  reopening_[offer.id] = from;
  reopen(files_, job, place,
         lifetime_.guard([=, this, view = offer.view](OrErrno<std::shared_ptr<File>> file) {
           if (view != roster_.view().number) return;
           reopening_.erase(home->id);
           if (!file) return post_.send(from, Adopted{home->id, file.error()});
           home->open->file = *file;
           accept();
           if (is_log) homes_.gather_log(home);
         }));
}

void Handover::conclude(Incarnation to, const Adopted& outcome) {
  const auto offer = sent_.find(outcome.id);
  if (offer == sent_.end() || offer->second != to) return;
  sent_.erase(offer);
  const auto home = homes_.find(outcome.id);
  INVARIANT(home != nullptr, "a home has gone while it was on offer");
  INVARIANT(home->moving_to == to, "a home has served again while it was on offer");
  if (outcome.error == 0) {
    post_.send(to, Departed{outcome.id});
    if (outcome.makes_deputy && home->open) homes_.deputies().keep_offered_record(*home, to);
    homes_.depart(*home, {to, home->moves + 1});
  } else {
    if (home->open) home->open->immovable = outcome.error;
    homes_.resume(*home);
  }
  report_if_concluded();
}

void Handover::report_if_concluded() {
  if (sent_.empty() && on_all_concluded_) std::exchange(on_all_concluded_, nullptr)();
}

// Whatever waits for a file system is given up, since the view must not.
void Handover::on_view_change() {
  on_all_concluded_ = nullptr;
  for (const auto& [id, from] : std::exchange(reopening_, {})) post_.send(from, Adopted{id, EAGAIN});
  for (const auto& [id, home] : Homes::Table(homes_.all())) {
    if (home->moving_to && !roster_.is_alive(*home->moving_to)) {
      RARE("streams: a new home dies before it has taken over");
      sent_.erase(id);
    }
    if (home->moving_to && !sent_.contains(id)) homes_.resume(*home);
    if (home->moved_from && !roster_.is_alive(*home->moved_from)) {
      RARE("streams: a new home takes over from a dead one");
      homes_.confirm_arrival(home);
    }
  }
}

std::vector<std::string> Handover::homes_here() const {
  std::vector<std::string> names;
  for (const auto& [id, home] : homes_.all()) {
    std::string name =
        home->open ? fmt::format("{} of job {}", home->open->path, home->open->job.id.number) : "a pipe";
    if (home->is_held_by(roster_.self())) {
      name += ", open in a process that is still here";
    } else if (home->open && home->open->immovable == close_is_watched) {
      name += ", whose close a watcher would take for the end of its writing";
    } else if (home->open && home->open->immovable != 0) {
      name += ", which cannot be opened on another node: " +
              std::generic_category().message(home->open->immovable);
    }
    names.push_back(std::move(name));
  }
  if (homes_.is_lingering()) names.emplace_back("streams whose holders are learning their new homes");
  return names;
}

}  // namespace vproc::streams
