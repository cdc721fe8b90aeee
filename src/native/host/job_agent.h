// What the daemon holds on behalf of one job's agent: the stand-ins of its programs, and the streams that it
// has been granted. The agent can name nothing else. This lasts for as long as one of those stand-ins.
#pragma once

#include <set>

#include "native/host/services.h"

namespace vproc::stand_in {

class JobAgent : public std::enable_shared_from_this<JobAgent> {
 public:
  // Starts the agent if need be.
  static OrErrno<std::shared_ptr<JobAgent>> of(const std::shared_ptr<Services>& services, const Job& job);
  // Null if none of that agent's programs is left.
  static std::shared_ptr<JobAgent> behind(const Services& services, const agent::AgentLink& link);

  JobAgent(std::shared_ptr<Services> services, std::shared_ptr<agent::AgentLink> link);
  JobAgent(const JobAgent&) = delete;
  ~JobAgent();

  agent::AgentLink& link() const { return *link_; }
  // For a message that no honest agent sends.
  void reject(std::string_view what) const;
  void on_lost();

  void add(bridge::Key key, StandIn& process);
  void remove(bridge::Key key) { processes_.erase(key); }
  StandIn* find(bridge::Key key) const;

  bridge::Grant grant(const Stream& stream);
  Stream stream(bridge::StreamKey key) const;  // Null unless it has been granted.
  bridge::Loan lend(const Stream& stream) const;

  // Charges the job for a call on a stream. It dismisses an agent that asks for much when the job has too
  // much.
  Charge charge(MemoryAccount& job, std::size_t bytes);

  // Whether the notice is new, and the agent has not yet given as many as a job's record keeps.
  bool admit_notice(const std::string& text) {
    return notices_.size() < Notices::max_notices && notices_.insert(text).second;
  }

  // bulk.cc. Programs influence each other unseen through the kernel's pipes, so each has the debt of all
  // that have any.
  Debt shared_debt() const;
  Backlogs::Standing await(Debt debt,
                           Vproc& process);  // Unless it is safe, `process` is woken when that changes.
  void on(const bridge::WroteBehind& write);
  void on(const bridge::WroteAstray& write);
  void on(const bridge::WantAllowance& wish);
  void recall_allowance(const Description& pipe);
  void on(const bridge::Borrow& wish);
  void on(const bridge::ReadBorrowed& count);
  // Its exit or its move waits until what it did not read is on the way back.
  bool is_borrowing_for(bridge::Key process) const {
    return intake_ != nullptr && borrowed_.reader == process;
  }
  using Look = std::function<void(const bridge::PipeUsers&)>;
  void find_pipe_users(bridge::FindPipeUsers question, Look found);
  void on(const bridge::PipeUsers& users);
  bool has_parent_among(const std::vector<bridge::Key>& programs) const;
  void describe_log(std::uint64_t inode, const FileCallback<OpenFileStatus>& done);
  void on(const bridge::LogDescribed& answer);
  void recall_outputs(std::function<void()> done);
  void on(const bridge::OutputsRecalled& answer);
  void watch_offsets(const std::vector<int>& descriptors);
  void on(const bridge::OffsetMoved& moved);
  // Asks for a sign of life. If none has come since that mark, the agent may hold what its programs wrote.
  std::uint64_t ask_for_answer();
  bool may_hold_output(std::uint64_t mark) const;

  void on(const bridge::Probe& probe);
  void on(const bridge::SeekKeeper& question);
  void on(const bridge::NameFile& question);
  void on(const bridge::NoteLock& message);
  void on(const bridge::Mounted& message);
  void on(const bridge::ProbeLock& probe);
  void on(const bridge::TerminalSignal& message);
  void on(const bridge::GiveBack& message);
  bridge::OfferPipe::Answer on(const bridge::OfferPipe& offer);
  bridge::OpenTerminal::Answer on(const bridge::OpenTerminal& question);
  bridge::ListHomes::Answer on(const bridge::ListHomes& question);
  bridge::FindFile::Answer on(const bridge::FindFile& question);
  bridge::AdoptFile::Answer on(const bridge::AdoptFile& question);
  bridge::AdoptPipe::Answer on(const bridge::AdoptPipe& question);

 private:
  // More than an honest agent can have been allowed and not yet have sent, even by an earlier JobAgent.
  static constexpr std::uint64_t most_written_behind = 64 << 20;
  // Of one allowance.
  static constexpr std::uint64_t most_overdrawn = 4 * bridge::most_open_pumps * bridge::largest_write_behind;
  static constexpr std::size_t most_looks = 64;

  struct Granted {
    Stream stream;
    std::uint64_t grants = 0;
    std::vector<Debt> unacknowledged;  // Of what was written behind to it.
    bool is_owed_allowance = false, has_had_allowance = false;
  };

  JobId job() const { return link_->job().id; }
  void withdraw();
  bool may_search();
  void forget_acknowledged(Granted& granted) const;
  void allow(bridge::WantAllowance wish, bool is_usable);
  void end_intake();

  std::shared_ptr<Services> services_;
  std::shared_ptr<agent::AgentLink> link_;
  std::shared_ptr<void> permit_;
  const bridge::Key key_ = services_->new_key();
  std::map<bridge::Key, StandIn*> processes_;
  absl::flat_hash_map<bridge::StreamKey, Granted> granted_;
  absl::flat_hash_map<const Description*, bridge::StreamKey> keys_;
  std::set<std::string> notices_;
  std::shared_ptr<void> lock_probes_ = std::make_shared<int>();  // Each that is under way has a copy.
  MemoryAccount::Ptr memory_;                                    // Beneath the job's.
  std::uint64_t may_write_behind_ = most_written_behind;
  std::shared_ptr<Intake> intake_;
  bridge::Borrow borrowed_;
  std::map<std::uint64_t, FileCallback<OpenFileStatus>> logs_sought_;
  std::function<void()> on_outputs_recalled_ = [] {};
  std::map<std::uint64_t, Look> looks_;
  std::uint64_t answers_ = 0;                                                // To those.
  std::shared_ptr<const bool> terminal_signals_ = std::make_shared<bool>();  // Shared by those under way.
  std::set<std::pair<Vproc*, Debt>> waiters_;
  std::size_t probes_ = 0, keepers_sought_ = 0;  // That have no answer yet.
  Instant searched_at_;
  int searches_ = 0;  // In the turn of that time.
};

}  // namespace vproc::stand_in
