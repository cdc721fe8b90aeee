#include "native/host/job_agent.h"

#include "base/invariant.h"
#include "likeness/likeness.h"
#include "native/host/stand_in.h"

#include <climits>
#include <csignal>

namespace vproc::stand_in {
namespace {

constexpr std::size_t always_allowed = 64 << 20;  // Bytes in calls on streams.
constexpr std::size_t most_granted = 1 << 17;
constexpr Duration probe_patience = 12s;  // A silent node has had its verdict by then, if it is to have one.
constexpr int searches_in_a_turn = 8;

}  // namespace

OrErrno<std::shared_ptr<JobAgent>> JobAgent::of(const std::shared_ptr<Services>& services, const Job& job) {
  auto link = services->agents.of(job, agent::Purpose::programs);
  if (!link) return tl::unexpected(link.error());
  if (auto known = behind(*services, **link)) return known;
  // The last agent may have been lost so lately that we have not been told.
  if (const auto last = services->jobs.find(job.id); last != services->jobs.end()) last->second->on_lost();
  return std::make_shared<JobAgent>(services, std::move(*link));
}

std::shared_ptr<JobAgent> JobAgent::behind(const Services& services, const agent::AgentLink& link) {
  const auto found = services.jobs.find(link.job().id);
  if (found == services.jobs.end() || found->second->link_.get() != &link) return nullptr;
  return found->second->shared_from_this();
}

JobAgent::JobAgent(std::shared_ptr<Services> services, std::shared_ptr<agent::AgentLink> link)
    : services_(std::move(services)),
      link_(std::move(link)),
      permit_(services_->agents.permits().take(link_->job())) {
  services_->jobs[job()] = this;
}

JobAgent::~JobAgent() { withdraw(); }

void JobAgent::withdraw() {
  end_intake();
  on(bridge::OutputsRecalled{});
  for (const auto& [id, done] : std::exchange(logs_sought_, {})) done(tl::unexpected(ENOENT));
  const auto entry = services_->jobs.find(job());
  if (entry != services_->jobs.end() && entry->second == this) services_->jobs.erase(entry);
}

void JobAgent::reject(std::string_view what) const { link_->dismiss(fmt::format("it sent {}", what)); }

void JobAgent::on_lost() {
  withdraw();
  keys_.clear();
  granted_.clear();
  for (const auto& [key, process] : processes_) process->on_agent_lost();
}

void JobAgent::on(const bridge::Probe& probe) {
  using State = bridge::Probed::State;
  if (probe.pid == init_pid) return link_->send(bridge::Probed{probe.id, init_pid, State::alive});
  if (probes_ >= bridge::Probe::most_outstanding) return reject("too many questions about processes");
  ++probes_;
  const auto reply = [self = weak_from_this(), link = std::weak_ptr(link_),
                      probe](const Result<Listing>& listing) {
    if (const auto agent = self.lock()) --agent->probes_;
    bridge::Probed answer{probe.id, probe.pid, listing ? State::gone : State::unknown};
    if (listing && !listing->rows.empty()) {
      answer.pid = listing->rows.front().pid;
      answer.state = listing->rows.front().state == RunState::zombie ? State::zombie : State::alive;
    }
    if (const auto asker = link.lock()) asker->send(answer);
  };
  services_->node.kernel().list(Scope::of(probe.pid), probe_patience, false, reply);
}

void JobAgent::add(bridge::Key key, StandIn& process) {
  const bool is_new = processes_.try_emplace(key, &process).second;
  INVARIANT(is_new, "two programs have the key {}", key);
}

StandIn* JobAgent::find(bridge::Key key) const {
  const auto found = processes_.find(key);
  return found == processes_.end() ? nullptr : found->second;
}

bridge::Grant JobAgent::grant(const Stream& stream) {
  bridge::StreamKey& key = keys_[stream.get()];
  if (key == 0) key = services_->new_key();
  Granted& granted = granted_[key];
  granted.stream = stream;
  ++granted.grants;
  if (granted_.size() > most_granted) reject("more streams than a node will hold for it");
  const std::string_view path = Streams::path_of(stream);
  return {key,
          stream->kind(),
          stream->is_readable(),
          stream->is_writable(),
          stream->is_terminal(),
          services_->streams.type_of(stream),
          std::string(is_stateless_device(path) ? path : ""),
          Streams::may_be_list(stream)};
}

Stream JobAgent::stream(bridge::StreamKey key) const {
  const auto found = granted_.find(key);
  return found == granted_.end() ? nullptr : found->second.stream;
}

// An agent may give back what was granted to it before all its programs had ended, and so was taken already.
void JobAgent::on(const bridge::GiveBack& message) {
  const auto found = granted_.find(message.stream);
  if (found == granted_.end()) return;
  found->second.grants -= std::min(message.grants, found->second.grants);
  if (found->second.grants != 0) return;
  keys_.erase(found->second.stream.get());
  granted_.erase(found);
}

bridge::Loan JobAgent::lend(const Stream& stream) const {
  bridge::Loan loan{.grantor = key_};
  if (stream != nullptr && stream->is_counted()) return loan;
  services_->streams.put_in_kernel(job(), stream, [&] {
    loan.needs_pipe = true;
    return MakePipe::result_type();
  });
  loan.clients_output = services_->streams.offered_output(job(), stream);
  loan.descriptor = services_->streams.kernel_descriptor(job(), stream);
  return loan;
}

Charge JobAgent::charge(MemoryAccount& job, std::size_t bytes) {
  if (memory_ == nullptr) memory_ = new MemoryAccount(&job);
  Charge charge(memory_, bytes);
  if (memory_->used() > always_allowed && job.is_overfull())
    link_->dismiss("its programs' reads and writes took more of the daemon's memory than the job may have");
  return charge;
}

// For a question that makes us look at every stream on the node. An honest agent awaits each answer, and so
// asks only one in a turn.
bool JobAgent::may_search() {
  const Instant now = services_->node.timers().now();
  searches_ = now == searched_at_ ? searches_ + 1 : 1;
  searched_at_ = now;
  if (searches_ > searches_in_a_turn) reject("questions without awaiting the answers");
  return searches_ <= searches_in_a_turn;
}

bridge::OfferPipe::Answer JobAgent::on(const bridge::OfferPipe& offer) {
  MakePipe::result_type ends{services_->files.adopt(*link_, offer.read_end),
                             services_->files.adopt(*link_, offer.write_end)};
  const Stream pipe = stream(offer.stream);
  if (pipe == nullptr) return {};
  services_->streams.put_in_kernel(job(), pipe, [&] { return std::move(ends); });
  return {services_->streams.kernel_descriptor(job(), pipe)};
}

bridge::OpenTerminal::Answer JobAgent::on(const bridge::OpenTerminal& /*question*/) {
  return grant(services_->streams.terminal());
}

bridge::ListHomes::Answer JobAgent::on(const bridge::ListHomes& question) {
  if (!may_search()) return {};
  if (question.only_in_doubt) return services_->streams.read_ends_in_doubt(job());
  return services_->streams.kernel_descriptors(job());
}

bridge::FindFile::Answer JobAgent::on(const bridge::FindFile& question) {
  if (!may_search()) return std::nullopt;
  const Stream found = services_->streams.find_file(job(), question.descriptor, question.flags);
  if (found == nullptr) return std::nullopt;
  return grant(found);
}

bridge::AdoptFile::Answer JobAgent::on(const bridge::AdoptFile& question) {
  auto file = services_->files.adopt(*link_, question.file);
  const Provenance provenance{question.provenance.device, question.provenance.obstacle.substr(0, NAME_MAX)};
  return grant(services_->streams.adopt(link_->job(), std::move(file), question.flags, provenance));
}

void JobAgent::on(const bridge::SeekKeeper& question) {
  if (keepers_sought_ >= bridge::SeekKeeper::most_outstanding) return reject("too many questions about logs");
  ++keepers_sought_;
  services_->streams.seek_keeper(link_->job(), question.log,
                                 [self = weak_from_this(), question](bool is_here) {
                                   const auto agent = self.lock();
                                   if (agent == nullptr) return;
                                   --agent->keepers_sought_;
                                   agent->link_->send(bridge::KeeperFound{question.id, is_here});
                                 });
}

void JobAgent::on(const bridge::NameFile& question) {
  const auto reply = [link = std::weak_ptr(link_), id = question.id](const OrErrno<OpenFileStatus>& file) {
    const OpenFileStatus found = file.value_or(OpenFileStatus{});
    if (const auto asker = link.lock()) asker->send(bridge::FileNamed{id, found.path, found.file.inode});
  };
  services_->streams.describe(job(), stream(question.stream), reply);
}

void JobAgent::describe_log(std::uint64_t inode, const FileCallback<OpenFileStatus>& done) {
  if (logs_sought_.size() >= most_looks) return done(tl::unexpected(EAGAIN));
  const std::uint64_t id = services_->new_key();
  logs_sought_[id] = done;
  link_->send(bridge::DescribeLog{id, inode});
}

void JobAgent::on(const bridge::LogDescribed& answer) {
  if (answer.error < 0 || answer.log.path.size() > PATH_MAX) return reject("a status that no log has");
  const auto sought = logs_sought_.extract(answer.id);
  if (sought)
    sought.mapped()(answer.error == 0 ? OrErrno<OpenFileStatus>(answer.log) : tl::unexpected(answer.error));
}

void JobAgent::recall_outputs(std::function<void()> done) {
  on_outputs_recalled_ = std::move(done);
  link_->send(bridge::RecallOutputs{});
}

void JobAgent::on(const bridge::OutputsRecalled& /*answer*/) {
  std::exchange(on_outputs_recalled_, [] {})();
}

void JobAgent::on(const bridge::NoteLock& message) { services_->streams.note_lock(stream(message.file)); }

void JobAgent::on(const bridge::Mounted& message) {
  if (likeness::Likeness* likeness = services_->hooks.likeness)
    likeness->own_mounts().note(job(), message.path.substr(0, PATH_MAX), link_);
}

void JobAgent::on(const bridge::ProbeLock& probe) {
  if (probe.path.size() > PATH_MAX) return reject("too long a path");
  likeness::Likeness* likeness = services_->hooks.likeness;
  if (likeness == nullptr || lock_probes_.use_count() > bridge::ProbeLock::most_outstanding)
    return link_->send(bridge::LockProbed{probe.path});
  const auto answer = [counted = lock_probes_, link = std::weak_ptr(link_),
                       path = probe.path](std::optional<bool> is_seen) {
    if (const auto asker = link.lock()) asker->send(bridge::LockProbed{path, is_seen});
  };
  likeness->lock_witnesses().ask(
      link_->job(), {.path = probe.path, .only_for_writing = true, .is_of_records = probe.is_of_records},
      answer);
}

// It has only the rights of the job's user. The two highest bits keep clear of other callers' IDs.
void JobAgent::on(const bridge::TerminalSignal& message) {
  constexpr long most_under_way = 1024;
  if (!is_signal(message.signal) || terminal_signals_.use_count() > most_under_way)
    return link_->send(bridge::TerminalSignalled{});
  const Scope::Kind kind =
      message.target.kind == Scope::Kind::group ? Scope::Kind::group : Scope::Kind::process;
  const std::string name = encode(services_->node.roster().self()) + encode(services_->new_key());
  const RequestId id{std::uint64_t{3} << 62 | std::hash<std::string>{}(name), 1};
  // The job has made this terminal. So like a parent's death, it casts doubt only if it reaches a need's
  // command.
  const Kill kill{
      {kind, {message.target.id.number}},
      {.signal = message.signal, .uid = link_->job().uid, .origin = SignalInfo::Origin::parents_death},
      message.signal == SIGHUP,
      /*begun_in=*/0,
      link_->job().id};
  services_->node.kernel().kill(id, kill,
                                [counted = terminal_signals_, weak = link_->weak_from_this()](Result<>) {
                                  if (const auto link = weak.lock()) link->send(bridge::TerminalSignalled{});
                                });
}

bridge::AdoptPipe::Answer JobAgent::on(const bridge::AdoptPipe& question) {
  auto end = services_->files.adopt(*link_, question.end);
  if (question.side > Direction::out || !may_search()) return std::nullopt;
  std::vector<int> homes = services_->streams.kernel_descriptors(job());
  std::ranges::sort(homes);
  const auto known =
      std::ranges::find_if(question.same_pipe, [&](int fd) { return std::ranges::binary_search(homes, fd); });
  const int same_pipe = known != question.same_pipe.end() ? *known : -1;
  for (const auto& [key, process] : processes_)
    process->is_without_pipes = false;  // Any of them may have had it.
  return grant(services_->streams.adopt_pipe(job(), std::move(end), question.side, same_pipe));
}

}  // namespace vproc::stand_in
