#include "streams/home/deputies.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::streams {
namespace {

constexpr std::size_t most_watched = 32;  // For one job, whose agent looks at each before every message.
constexpr Duration lent_interval = 250ms;
constexpr Duration record_freshness = 100ms;
constexpr Duration measuring_patience = 500ms;  // A wait lasts from one to two of these.

// File::locate gives these for a file that is sound. Any other error is from the flush.
bool only_prevents_reopening(int error) { return error == ENOENT || error == EBUSY || error == ESPIPE; }

}  // namespace

struct Deputies::Update {
  static constexpr std::string_view name = "UpdateFileRecord";
  StreamId id;
  std::uint32_t moves = 0;
  std::uint64_t version = 0;
  Job job;
  FileRecord record;  // With only the answers that the deputy lacks.
  std::vector<RequestName> oldest;
  Account account;
};
struct Deputies::Updated {
  static constexpr std::string_view name = "FileRecordUpdated";
  StreamId id;
  std::uint32_t moves = 0;
  std::uint64_t version = 0;
};
struct Deputies::Dismiss {
  static constexpr std::string_view name = "DismissDeputy";
  StreamId id;
};

Deputies::Deputies(Roster& roster, Timers& timers, Post& post, const JobsWithPrograms& jobs_with_programs)
    : roster_(roster),
      timers_(timers),
      post_(post),
      jobs_with_programs_(jobs_with_programs),
      lent_timer_(timers, [this] { look_at_lent_files(); }),
      first_record_timer_(timers, [this] { give_up_first_records(); }) {
  post.on<Update>([this](Incarnation from, Update update) { on_update(from, std::move(update)); });
  post.on<Updated>([this](Incarnation from, Updated message) { on_updated(from, message); });
  post.on<Dismiss>([this](Incarnation from, Dismiss message) {
    const auto copy = copies_.find(message.id);
    if (copy != copies_.end() && copy->second.home == from) copies_.erase(copy);
  });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.any()) replace_dead();
  });
}

bool Deputies::is_on_this_machine(Incarnation node) const {
  return roster_.find(node.node)->machine == roster_.find(roster_.here())->machine;
}

void Deputies::appoint(const std::shared_ptr<Home>& home) {
  if (!home->has_regular_file() || home->moved_from || home->open->is_fetching) return;
  auto& deputies = home->open->copies.deputies;
  const std::size_t before = deputies.size();
  for (const Incarnation holder : home->holders.in) {
    if (!deputies.empty() && !is_on_this_machine(deputies.back().node)) break;
    if (holder == roster_.self() || !roster_.is_alive(holder)) continue;
    if (deputies.empty() || !is_on_this_machine(holder)) deputies.push_back({holder});
  }
  home->open->copies.may_lack_reserves = true;
  if (deputies.size() == before) return review_reserves(*home);
  for (const RecordCopies::Deputy& deputy : deputies) home->open->copies.reserves.erase(deputy.node);
  files_[home->id] = home;
  refresh(home);
}

void Deputies::appoint_former_home(const std::shared_ptr<Home>& home) {
  home->open->copies.deputies.push_back({*home->moved_from});
  files_[home->id] = home;
}

void Deputies::note_lent(const std::shared_ptr<Home>& home) {
  if (home->open && home->open->log) home->open->log->borrowers.insert(home->open->job.id);
  if (!home->has_regular_file()) return;
  if (watched_.contains({home->open->job.id, home->id}))
    ask_to_watch(home->open->job.id);  // The agent may be new.
  if (home->open->record.is_lent) return;
  home->open->record.is_lent = true;
  send_record(*home, {}, {});
}

bool Deputies::has_fresh_record(const OpenFile& log) const {
  return (log.record.place.flags & O_APPEND) != 0 && timers_.now() < log.copies.fresh_until &&
         std::ranges::all_of(log.copies.deputies, &RecordCopies::Deputy::has_all_answers);
}

// An heir looks in the file for an append that was begun, and makes any other afresh. The file must have been
// measured lately, or the heir might find those bytes among what other writers had appended long before.
bool Deputies::may_begin(const std::shared_ptr<Home>& home, const RequestName& write,
                         std::function<void()> again) {
  FileRecord& record = home->open->record;
  if (home->open->copies.deputies.empty() || record.begun.contains(write)) return true;
  record.begun.insert(write);
  if (!record.may_append()) return true;
  RecordCopies::Waiter waiter{.proceed = [again = std::move(again)](const Answer&) { again(); }};
  if (has_fresh_record(*home->open)) {
    send_record(*home, {}, {});
    waiter.version = home->open->copies.version;
    home->open->copies.unacknowledged.push_back(std::move(waiter));
  } else {
    await_record(home, std::move(waiter));
  }
  return false;
}

void Deputies::await_record(const std::shared_ptr<Home>& home, RecordCopies::Waiter waiter,
                            const Measured& measured) {
  RecordCopies& copies = home->open->copies;
  if (copies.deputies.empty() && !copies.is_measuring) {
    if (waiter.call) home->open->record.begun.erase(*waiter.call);
    return waiter.proceed(std::move(waiter.answer));
  }
  copies.unrecorded.push_back(std::move(waiter));
  // A file's calls end in order, so a measurement that has yet to end includes this one.
  if (copies.is_measuring) return;
  if (measured && !home->open->is_fetching) return on_measured(home, *measured);
  refresh(home);
}

void Deputies::await_first_record(const std::shared_ptr<Home>& home, std::function<void()> done) {
  if (std::ranges::count(home->open->copies.deputies, 0U, &RecordCopies::Deputy::acknowledged) == 0)
    return done();
  const auto once = std::make_shared<std::function<void()>>(std::move(done));
  first_records_.push_back({home, once});
  first_record_timer_.set_within(measuring_patience);
  await_record(home, {.proceed = [once](const Answer&) {
                 if (*once) std::exchange(*once, nullptr)();
               }});
}

// A record that has been sent is waited for until it arrives, or its deputy dies.
void Deputies::give_up_first_records() {
  for (FirstRecord& wait : std::exchange(first_records_, {})) {
    if (!*wait.done) continue;
    const auto home = wait.home.lock();
    const bool is_sent =
        home != nullptr && files_.contains(home->id) && !home->open->copies.unacknowledged.empty() &&
        std::ranges::all_of(home->open->copies.deputies, &RecordCopies::Deputy::has_all_answers);
    if (is_sent || !std::exchange(wait.is_overdue, true)) {
      first_records_.push_back(std::move(wait));
      first_record_timer_.set_within(measuring_patience);
    } else {
      std::exchange(*wait.done, nullptr)();
    }
  }
}

void Deputies::refresh(const std::shared_ptr<Home>& home) {
  if (!home->has_regular_file()) return;
  RecordCopies& copies = home->open->copies;
  copies.is_outdated = copies.is_measuring;
  // While a block is being fetched the offset is not the true one. That call's own record comes next.
  if (copies.deputies.empty() || copies.is_measuring || home->open->is_fetching) return;
  copies.is_measuring = true;
  home->open->file->locate([this, weak = std::weak_ptr(home)](const OrErrno<FilePlace>& place) {
    if (const auto still_open = weak.lock()) on_measured(still_open, place);
  });
}

// A file server may give such an error only once, and the writer may be a real program that we do not hear
// from.
void Deputies::check_flush(const Home& home, const OrErrno<FilePlace>& place) const {
  if (!place && !only_prevents_reopening(place.error())) on_failed_flush(home.open->job.id, place.error());
}

void Deputies::on_measured(const std::shared_ptr<Home>& home, const OrErrno<FilePlace>& found) {
  const OrErrno<FilePlace> place = home->open->unless_locked(found);
  FileRecord& record = home->open->record;
  RecordCopies& copies = home->open->copies;
  copies.is_measuring = false;
  copies.fresh_until = timers_.now() + record_freshness;
  check_flush(*home, place);
  record.place = place.value_or(FilePlace{});
  record.error = place ? 0 : place.error();

  Answers news;
  std::vector<RequestName> oldest;
  for (RecordCopies::Waiter& waiter : copies.unrecorded) {
    if (!place && !only_prevents_reopening(place.error())) waiter.answer.error = place.error();
    if (waiter.call) record.begun.erase(*waiter.call);
    if (waiter.call && waiter.call->node != roster_.self()) {
      record.forget_before(oldest.emplace_back(RequestName{waiter.call->node, waiter.oldest}));
      if (!waiter.answer.is_wait()) record.answers[*waiter.call] = news[*waiter.call] = waiter.answer;
    }
  }
  // An only deputy gets the answers to its own calls in one batch with the record, so they need not wait.
  const auto is_for_only_deputy = [&](const RecordCopies::Waiter& waiter) {
    return waiter.call && copies.deputies.size() == 1 && copies.deputies[0].node == waiter.call->node;
  };
  for (const RecordCopies::Waiter& waiter : copies.unrecorded) {
    if (is_for_only_deputy(waiter)) news.erase(*waiter.call);
  }
  send_record(*home, news, oldest);
  for (RecordCopies::Waiter& waiter : std::exchange(copies.unrecorded, {})) {
    waiter.version = copies.version;
    if (is_for_only_deputy(waiter)) {
      waiter.proceed(std::move(waiter.answer));
    } else {
      copies.unacknowledged.push_back(std::move(waiter));
    }
  }
  release_acknowledged(*home);
  if (copies.is_outdated) refresh(home);
}

void Deputies::send_record(Home& home, const Answers& news, const std::vector<RequestName>& oldest) {
  const FileRecord& record = home.open->record;
  RecordCopies& copies = home.open->copies;
  ++copies.version;
  set_watched(home, record.is_lent && record.error == 0 && (record.place.flags & O_ACCMODE) == O_RDONLY &&
                        !copies.deputies.empty());
  for (RecordCopies::Deputy& deputy : copies.deputies) {
    const FileRecord part{record.place,   record.error,
                          record.is_lent, deputy.has_all_answers ? news : record.answers,
                          record.begun,   record.is_watched};
    deputy.has_all_answers = true;
    post_.send(deputy.node,
               Update{home.id, home.moves, copies.version, home.open->job, part, oldest, home.account},
               Urgency::prompt, Bearing::of(home.open->job.id));
    if (record.is_lent) lent_timer_.set_within(lent_interval);
  }
  review_reserves(home);
}

// A file with no deputy is not measured, so nothing would show that it had ceased to be a plain log.
void Deputies::review_reserves(Home& home) {
  const FileRecord& record = home.open->record;
  RecordCopies& copies = home.open->copies;
  if (!record.is_plain_log() || copies.deputies.empty()) return dismiss_reserves(home, Urgency::prompt);
  if (!std::exchange(copies.may_lack_reserves, false)) return;
  for (const Incarnation holder : home.holders.in) {
    if (copies.reserves.contains(holder) || holder == roster_.self() || !roster_.is_alive(holder)) continue;
    if (std::ranges::count(copies.deputies, holder, &RecordCopies::Deputy::node) != 0) continue;
    copies.reserves.insert(holder);
    Update update{
        home.id, home.moves,  0, home.open->job, {.place = record.place, .error = 0, .is_reserves = true},
        {},      home.account};
    update.account.note_use(unknown_holder, 1);  // It stands for the writes that a reserve does not hear of.
    post_.send(holder, update, Urgency::prompt, Bearing::of(home.open->job.id));
  }
}

void Deputies::dismiss_reserves(const Home& home, Urgency urgency) {
  home.open->copies.may_lack_reserves = true;
  for (const Incarnation reserve : std::exchange(home.open->copies.reserves, {}))
    post_.send(reserve, Dismiss{home.id}, urgency, Bearing::none());
}

void Deputies::set_watched(Home& home, bool is_wanted) {
  const JobId job = home.open->job.id;
  bool& is_watched = home.open->record.is_watched;
  if (is_wanted && watched_.contains({job, home.id})) return;
  is_watched = false;
  if (watched_.erase({job, home.id}) != 0) ask_to_watch(job);
  if (!is_wanted || watched_for(job).size() >= most_watched) return;
  watched_.insert({job, home.id});
  is_watched = !ask_to_watch(job);
}

std::vector<std::shared_ptr<Home>> Deputies::watched_for(JobId job) const {
  std::vector<std::shared_ptr<Home>> files;
  for (auto entry = watched_.lower_bound({job, {}}); entry != watched_.end() && entry->first == job; ++entry)
    files.push_back(files_.at(entry->second));
  return files;
}

bool Deputies::ask_to_watch(JobId job) {
  std::vector<int> descriptors;
  for (const auto& file : watched_for(job)) descriptors.push_back(file->open->file->kernel_descriptor());
  return watch_offsets(job, std::move(descriptors));
}

std::shared_ptr<Home> Deputies::note_watched(JobId job, int descriptor) {
  for (const auto& file : watched_for(job)) {
    if (file->open->file->kernel_descriptor() != descriptor) continue;
    file->open->record.is_watched = true;
    return file;
  }
  return nullptr;
}

void Deputies::release_acknowledged(Home& home) {
  RecordCopies& copies = home.open->copies;
  while (!copies.unacknowledged.empty()) {
    const std::uint64_t needed = copies.unacknowledged.front().version;
    if (std::ranges::any_of(copies.deputies,
                            [&](const auto& deputy) { return deputy.acknowledged < needed; }))
      return;
    RecordCopies::Waiter waiter = std::move(copies.unacknowledged.front());
    copies.unacknowledged.pop_front();
    waiter.proceed(std::move(waiter.answer));
  }
}

void Deputies::on_updated(Incarnation from, const Updated& message) {
  const auto file = files_.find(message.id);
  if (file == files_.end() || file->second->moves != message.moves) return;
  const std::shared_ptr<Home> home = file->second;
  PROTOCOL_INVARIANT(message.version <= home->open->copies.version,
                     "a deputy of {} has a later record than its home", home->open->path);
  for (RecordCopies::Deputy& deputy : home->open->copies.deputies) {
    if (deputy.node == from) deputy.acknowledged = message.version;
  }
  release_acknowledged(*home);
}

void Deputies::dismiss(const Home& home) {
  if (!home.open) return;
  dismiss_reserves(home, Urgency::lazy);
  for (const RecordCopies::Deputy& deputy : std::exchange(home.open->copies.deputies, {})) {
    post_.send(deputy.node, Dismiss{home.id}, Urgency::lazy, Bearing::none());
  }
  if (watched_.erase({home.open->job.id, home.id}) != 0) ask_to_watch(home.open->job.id);
  files_.erase(StreamId(home.id));
}

void Deputies::replace_dead() {
  for (const auto& [id, home] : decltype(files_)(files_)) {
    const auto is_dead = [this](const RecordCopies::Deputy& deputy) {
      return !roster_.is_alive(deputy.node);
    };
    if (std::erase_if(home->open->copies.deputies, is_dead) == 0) continue;
    RARE("streams: a file's deputy dies");
    appoint(home);
    release_acknowledged(*home);
  }
}

// A real program may take a lock, or write much, and tell us nothing. One that is arriving holds the stream.
void Deputies::look_at_lent_files() {
  const absl::btree_set<JobId> jobs = jobs_with_programs_();
  for (const auto& [id, home] : decltype(files_)(files_)) {
    OpenFile& open = *home->open;
    if (!open.record.is_lent) continue;
    // A measurement that is under way may be from before the last program ended.
    if (!open.copies.is_measuring)
      open.record.is_lent = jobs.contains(open.job.id) || home->is_held_by(roster_.self());
    refresh(home);
  }
}

void Deputies::on_update(Incarnation from, Update update) {
  if (!update.record.is_reserves)
    post_.send(from, Updated{update.id, update.moves, update.version}, Urgency::prompt, Bearing::none());
  Copy& copy = copies_[update.id];
  if (update.moves < copy.moves) return;
  if (update.moves == copy.moves) update.record.answers.merge(copy.record.answers);
  copy = {from,
          update.moves,
          std::move(update.job),
          std::move(update.record),
          std::move(update.account),
          roster_.is_on_this_machine(from.node)};
  for (const RequestName& oldest : update.oldest) copy.record.forget_before(oldest);
}

void Deputies::keep_offered_record(const Home& former, Incarnation new_home) {
  const OpenFile& open = *former.open;
  Copy& copy = copies_[former.id];
  if (copy.moves > former.moves) return;
  copy = {new_home,       former.moves + 1,
          open.job,       {.place = open.record.place, .error = 0, .answers = open.record.answers},
          former.account, roster_.is_on_this_machine(new_home.node)};
}

absl::btree_map<StreamId, Deputies::Copy> Deputies::take_copies_of_dead_homes() {
  absl::btree_map<StreamId, Copy> taken;
  for (auto& [id, copy] : copies_) {
    if (!roster_.is_alive(copy.home)) taken[id] = std::move(copy);
  }
  for (const auto& [id, copy] : taken) copies_.erase(id);
  return taken;
}

}  // namespace vproc::streams
