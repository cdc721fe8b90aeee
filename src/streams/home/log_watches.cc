// The part of Logs that keeps a client's own appends apart from a keeper's. A watcher asks the registrar for
// the keepers of an inode, and then each of those for its log's status.
#include <algorithm>

#include "streams/home/logs.h"

namespace vproc::streams {

struct Logs::BeginWatch {
  static constexpr std::string_view name = "WatchLogs";
  ViewNumber view = 0;
  std::uint64_t inode = 0;
  Token ticket = 0;
  bool is_repeat = false;  // It was begun in an earlier view.
};
struct Logs::Watched {
  static constexpr std::string_view name = "LogsWatched";
  BeginWatch watch;
  std::vector<std::pair<Key, NodeId>> keepers;
};
struct Logs::EndWatch {
  static constexpr std::string_view name = "EndWatchOfLogs";
  std::uint64_t inode = 0;
  Token ticket = 0;
};
struct Logs::Recall {
  static constexpr std::string_view name = "RecallWatchOfLogs";
  Token ticket = 0;
};
struct Logs::Describe {
  static constexpr std::string_view name = "DescribeLog";
  Token ticket = 0;
  Key key;
};
struct Logs::Described {
  static constexpr std::string_view name = "LogDescribed";
  Token ticket = 0;
  std::optional<OpenFileStatus> log;  // Unless nobody has it open.
  bool is_unsure = false;
};

void Logs::listen_for_watches() {
  post_.on<BeginWatch>([this](Incarnation from, const BeginWatch& begin) { on(from, begin); });
  post_.on<Watched>([this](Incarnation from, const Watched& watched) { on(from, watched); });
  post_.on<Describe>([this](Incarnation from, const Describe& question) { on(from, question); });
  post_.on<Described>([this](Incarnation, const Described& answer) { on(answer); });
  post_.on<Recall>([this](Incarnation, const Recall& recall) { give_up_watch(recall.ticket); });
  post_.on<EndWatch>([this](Incarnation from, const EndWatch& end) {
    const WatchName name{end.inode, {from, end.ticket}};
    watchers_.erase(name);
    std::vector<std::function<void()>> due;
    for (Recalled& recalled : recalled_) {
      if (recalled.watches.erase(name) != 0 && recalled.watches.empty())
        due.push_back(std::move(recalled.then));
    }
    std::erase_if(recalled_, [](const Recalled& recalled) { return recalled.watches.empty(); });
    for (const auto& then : due) then();
  });
}

Token Logs::watch(std::uint64_t inode, Watcher watcher) {
  watches_[++last_ticket_] = {inode, std::move(watcher)};
  post_.send(registrar_of({inode}), BeginWatch{roster_.view().number, inode, last_ticket_});
  return last_ticket_;
}

void Logs::end_watch(Token ticket) {
  const auto ended = watches_.extract(ticket);
  if (ended) post_.send(registrar_of({ended.mapped().inode}), EndWatch{ended.mapped().inode, ticket});
}

void Logs::give_up_watch(Token ticket) {
  const auto watch = watches_.find(ticket);
  if (watch == watches_.end()) return;
  if (watch->second.stage == Watch::Stage::asking) watch->second.stage = Watch::Stage::given_up;
  const auto recalled = watch->second.watcher.recalled;  // It may end the watch.
  recalled();
}

// As with a kept log, the muster waits until the registrar has each one.
void Logs::repeat_watches() {
  std::vector<Token> unanswered;
  for (const auto& [ticket, watch] : watches_) {
    if (watch.stage == Watch::Stage::asking) unanswered.push_back(ticket);
    if (watch.stage != Watch::Stage::found) continue;
    ++unlisted_;
    post_.send(registrar_of({watch.inode}), BeginWatch{roster_.view().number, watch.inode, ticket, true});
  }
  for (const Token ticket : unanswered) give_up_watch(ticket);
}

void Logs::on(Incarnation from, const BeginWatch& begin) {
  if (begin.view < tenure_.since || !roster_.is_alive(from)) return;
  const WatchName name{begin.inode, {from, begin.ticket}};
  if (begin.is_repeat) watchers_.insert(name);
  if (begin.view != roster_.view().number) return;
  if (begin.is_repeat) return post_.send(from, Watched{begin});
  if (awaits_whole_table([this, from, begin] { on(from, begin); })) return;
  Watched answer{begin};
  for (auto log = table_.lower_bound({begin.inode}); log != table_.end() && log->first.inode == begin.inode;
       ++log)
    answer.keepers.emplace_back(log->first, log->second.keeper);
  const auto rival = watchers_.lower_bound({begin.inode, {}});
  if (answer.keepers.empty() && rival != watchers_.end() && rival->first == begin.inode)
    return recall_watches(begin.inode, [this, from, begin] { on(from, begin); });
  watchers_.insert(name);
  post_.send(from, answer);
}

void Logs::recall_watches(std::uint64_t inode, std::function<void()> then) {
  Recalled recalled{.then = std::move(then)};
  for (auto name = watchers_.lower_bound({inode, {}}); name != watchers_.end() && name->first == inode;
       ++name) {
    recalled.watches.insert(*name);
    post_.send(name->second.node, Recall{name->second.token});
  }
  if (recalled.watches.empty()) return recalled.then();
  recalled_.push_back(std::move(recalled));
}

void Logs::on(Incarnation from, const Watched& watched) {
  const BeginWatch& begun = watched.watch;
  const auto watch = watches_.find(begun.ticket);
  // Its end may have passed it while the registrar's table was being filled.
  if (watch == watches_.end()) post_.send(from, EndWatch{begun.inode, begun.ticket});
  if (begun.view != roster_.view().number) return;
  if (begun.is_repeat) {
    --unlisted_;
    return finish_recovery();
  }
  if (watch == watches_.end()) return;
  watch->second.unheard = watched.keepers.size();
  for (const auto& [key, keeper] : watched.keepers) post_.send(keeper, Describe{begun.ticket, key});
  conclude(watch->second);
}

void Logs::on(Incarnation from, const Describe& question) {
  const FileCallback<OpenFileStatus> answer =
      lifetime_.guard([this, from, ticket = question.ticket](const OrErrno<OpenFileStatus>& log) {
        if (log) return post_.send(from, Described{ticket, *log});
        post_.send(from,
                   Described{.ticket = ticket, .is_unsure = log.error() != ENOENT && log.error() != ESTALE});
      });
  if (seekers_.contains(question.key)) return answer(tl::unexpected(EAGAIN));
  const auto kept = kept_.find(question.key);
  if (kept == kept_.end()) return answer(tl::unexpected(ENOENT));
  const auto opening = std::ranges::find_if(homes_.all(), [&](const auto& entry) {
    return entry.second->has_regular_file() && entry.second->open->log == kept->second.use;
  });
  if (opening == homes_.all().end()) return describe_lent(question.key, answer);
  find_size_anew(opening->second);
  describe(opening->second, answer);
}

// One job that has it open is enough, and one that cannot tell outweighs those that have not.
void Logs::describe_lent(const Key& key, const FileCallback<OpenFileStatus>& done) {
  Kept& kept = kept_.at(key);
  kept.is_unclaimed = true;
  const absl::btree_set<JobId> jobs = kept.use->borrowers;
  if (jobs.empty()) return done(tl::unexpected(ENOENT));
  struct Search {
    std::size_t unheard = 0;
    int error = ENOENT;
  };
  const auto hear =
      [done, search = std::make_shared<Search>(Search{jobs.size()})](const OrErrno<OpenFileStatus>& log) {
        if (search->unheard == 0) return;
        if (!log && log.error() != ENOENT) search->error = log.error();
        search->unheard = log ? 0 : search->unheard - 1;
        if (search->unheard == 0) done(log ? log : tl::unexpected(search->error));
      };
  for (const JobId job : jobs) homes_.hooks->describe_log(job, key.inode, hear);
}

void Logs::on(const Described& answer) {
  const auto watch = watches_.find(answer.ticket);
  if (watch == watches_.end()) return;
  if (answer.is_unsure) {
    unsure_watches_.push_back(answer.ticket);
    return retry_timer_.set_within(retry_interval);
  }
  if (answer.log) watch->second.logs.push_back(*answer.log);
  --watch->second.unheard;
  conclude(watch->second);
}

void Logs::conclude(Watch& watch) {
  if (watch.unheard != 0 || watch.stage != Watch::Stage::asking) return;
  watch.stage = Watch::Stage::found;
  watch.watcher.found(std::move(watch.logs));
}

}  // namespace vproc::streams
