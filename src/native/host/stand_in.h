// A real program as the core sees it. The program itself is in the care of its job's agent: the stand-in
// passes the core's orders on, and makes the calls that the agent asks for, once it has checked them.
#pragma once

#include "native/host/image.h"
#include "native/host/relayed_ios.h"
#include "native/trace/priority_boost.h"

namespace vproc::stand_in {

class StandIn final : public Pproc {
 public:
  // No agent hears of it until it is to run, or to be restored from a real process's image.
  StandIn(std::shared_ptr<Services> services, Image image);
  ~StandIn() override;

  HostKind kind() const override { return HostKind::native; }
  std::string command() const override { return command_; }
  void bind(Vproc& self) override;
  void run() override;
  std::optional<std::string> waits_for() const override;
  bool is_busy() const override { return is_busy_; }
  void stop() override;
  void once_stopped(std::function<void()> then) override;
  void on_woken_while_stopped() override;
  void look_around() override;
  Footprint footprint() const override { return footprint_; }
  std::string why_it_stays() const override { return obstacle_.empty() ? last_refusal_ : obstacle_; }
  void on_refused(const std::string& reason) override { last_refusal_ = "it could not leave: " + reason; }
  bool is_being_placed() const override { return is_being_placed_; }
  void weigh() override;
  std::optional<Weight> weight() const override { return weight_; }
  std::uint64_t anonymous_memory() const override { return anonymous_memory_; }
  bool finish() override;
  std::optional<Status> real_end() const override { return real_end_; }
  void expect_move(bool is_forced) override { is_move_forced_ = is_forced; }
  Freeze freeze(NodeId to) override;
  void save(Writer& image, NodeId to) override;
  void thaw() override;
  Freeze prepare() override;
  void copy_ahead(std::function<void(Copying)> on_change) override;
  bool has_move_stalled() const override;
  bool complete(Reader& rest, NodeId from) override;
  std::uint64_t move_cost() const override { return move_cost_; }

  // parking.cc
  Freeze park() override;
  std::unique_ptr<Pproc> shed() override;
  Freeze unpark() override;
  std::uint64_t fatal_signals() const override { return tape_.fatal_signals; }
  void on(const bridge::Taping& progress);

  void on_signalled(const SignalInfo& info);
  void on_agent_lost();
  // Whether the process may make calls: it is neither frozen, nor a copy that has not landed, nor ending.
  bool may_act() const;
  bool may_write() const { return !is_gone_; }  // It may have, just before it was killed.
  bool is_without_pipes = false;                // See StreamHooks.
  void add_own_debt(Debt debt) { own_debt_ = std::max(own_debt_, debt); }
  void on_intake_ended(Debt debt);
  const Vproc& vproc() const { return *self_; }
  void note_use_of(const Stream& stream) { Kernel::note_input(*self_, Streams::opening_number(stream)); }
  // Sends the agent what has changed. It goes ahead of each answer, which may be an effect of it.
  void send_state();

  // stand_in.cc: what an agent may say at any time.
  void on(const bridge::Facts& facts);
  void on(const bridge::Metered& reading);
  void on(const bridge::Stays& stays);
  void on(const bridge::Weighed& reading);
  void on(bridge::PollIo poll);
  void on(const bridge::DropIo& drop);
  void on(const bridge::CouldNotStart& failure) { fail_to_start(failure.error); }
  void on(const bridge::Exit& exit);
  void on(const bridge::AddUsage& more);
  void on(bridge::AddNotice notice);
  void on(bridge::Note note);
  void on(const bridge::Compare& question);
  void on(const bridge::CompareFile& question);
  void on(const bridge::ChangesFile& change);
  void on(const bridge::WantMarks& question);
  void on(const bridge::Halted& halted);
  void on(const bridge::Finished& finished);
  void on(bridge::MoveReply reply);

  // calls.cc: what it may say only while the process `may_act`.
  void act(bridge::Executed executed);
  void act(const bridge::SetHandling& change);
  void act(const bridge::SetChildFlags& flags);
  void act(const bridge::SetParentDeathSignal& change);
  void act(const bridge::NoteSignal& news) { self_->note_signal(news.signal, news.news); }
  void act(const bridge::NoteKeyLook& /*news*/) { services_->node.kernel().note_key_look(*self_); }
  void act(const bridge::NoteFifo& news) { Kernel::note_fifo(*self_, news.path, news.is_made); }
  void act(const bridge::SetUser& change) { self_->set_user(change.user); }
  void act(const bridge::TookSignal& taken);
  void act(const bridge::Call& call);
  void act(bridge::BecomeShell shell);
  bridge::TakeSignal::Answer act(const bridge::TakeSignal& question);
  bridge::Raise::Answer act(const bridge::Raise& raise);
  bridge::Identify::Answer act(const bridge::Identify& question);
  bridge::Fork::Answer act(const bridge::Fork& fork);
  bridge::WhichEnded::Answer act(const bridge::WhichEnded& question);
  bridge::Wait::Answer act(const bridge::Wait& wait);
  bridge::FetchFile::Answer act(const bridge::FetchFile& fetch);
  bridge::VisitHome::Answer act(const bridge::VisitHome& visit);

  // pages.cc
  void on(const bridge::WantChunk& want);
  void on(const bridge::Chunk& chunk);
  void on(const bridge::Copied& copied);
  void pass_on_want(Peer copy);
  void pass_on_chunk(NodeId from, const Chunk& chunk);

 private:
  static constexpr std::uint64_t most_memory = std::uint64_t{1} << 46;  // So that no sum overflows.

  StandIn(const StandIn& parent, bridge::Key key);

  bool awaits_placement();
  NodeId place(Pid parent, NodeId seat) const;
  void charge_image();
  std::optional<std::string> objection_to_leaving() const;
  bool has_permit();
  void start();
  void send_start(Image image);
  void run_again();
  void remove_tape();
  std::uint64_t transfer() const;  // Of the original's memory, or 0.
  void await_move_step() { move_waits_since_ = services_->node.timers().now(); }
  void join(std::shared_ptr<JobAgent> agent, bridge::Key key);
  void fail_to_start(int error);
  void end(Status status, std::string why);
  void set_footprint(Footprint latest);
  void announce();
  void announce_leaving();
  void serve();
  Debt debt() const { return std::max(own_debt_, agent_->shared_debt()); }
  void take_on_debt();
  void ask_if_halted();
  void end_stopping();
  bool may_start_call();
  bool awaits_intake() const;
  void start_call(const bridge::Call& call);
  void on_timer();
  bool is_unstarted() const { return agent_ == nullptr && image_.has_value(); }
  // It is a frozen original or a copy that has not landed, and so may be in none of the core's tables.
  bool is_in_transit() const {
    return state_.order == bridge::Order::prepare || (state_.order == bridge::Order::freeze && is_ready_);
  }
  Freeze freeze_state() const;
  void end_if_overtaken();

  std::shared_ptr<Services> services_;
  Vproc* self_ = nullptr;
  std::string command_;
  std::optional<Image> image_;  // Until it is started, and while it is frozen.
  Tape tape_;
  Charge charge_;  // For the image, until it is started.
  std::optional<std::shared_ptr<void>>
      permit_;  // Or its place in line. Its JobAgent keeps one once it has started.
  std::shared_ptr<JobAgent> agent_;
  std::optional<RelayedIos> ios_;
  std::int32_t real_pid_ = 0;
  Footprint footprint_;
  std::uint64_t anonymous_memory_ = 0;
  std::optional<Weight> weight_ = Weight();
  bool is_announced_ = false;  // To ProgramHooks::running.
  bool is_busy_ = false;
  std::uint64_t move_cost_ = 0;
  std::optional<Status> real_end_;
  bool is_gone_ = false;  // The real process is, or it can never run again.

  bridge::State state_;  // With what is yet to be sent.
  // What the agent has been told, and whether it is owed a State even if none of that has changed.
  struct Told {
    bridge::Order order = bridge::Order::run;
    std::uint64_t freezes = 0, copying = 0;
    bool must_yield = false;
    SignalMask pending = 0;
    bool operator==(const Told&) const = default;
  } told_;
  bool owes_state_ = false;
  bool awaits_child_ = false;  // The core does not say why it runs a process, so any run may be for a child.

  std::optional<bridge::Call> queued_call_;
  Debt own_debt_ = 0;  // For what it, or its parent before the fork, has written behind.
  Debt debt_of_call_ = 0;
  bool awaits_result_ = false;
  bool is_being_placed_ = false;
  std::shared_ptr<void> file_comparisons_ = std::make_shared<int>();  // Each that is under way has a copy.
  std::weak_ptr<void> marks_wanted_;                                  // While they are being fetched.
  std::weak_ptr<void> comparison_;  // Lives until the agent has been answered.
  // A move that bridge::VisitHome began. Its refusal is kept until the agent next asks.
  struct Visit {
    bool is_under_way = false;
    NodeId to = no_node;
    std::optional<std::string> refusal;
  };
  std::shared_ptr<Visit> visit_;
  std::optional<std::string> refusal_of_pipes_;  // Remembered, since a program may lock one for each line.

  bool is_move_forced_ = false;
  std::string obstacle_, last_refusal_;  // For listings.
  bool has_last_debt_ = false;
  std::function<void()> once_stopped_;
  bool awaits_halted_ = false;
  bool asks_again_ = false;  // It has been stopped again since it asked.

  std::optional<std::string> refusal_;  // Of the move under way.
  bool is_ready_ = false;               // For that move: frozen, or prepared.
  std::vector<bridge::IoKey> unanswered_;
  std::optional<native::PriorityBoost> boost_;
  Peer peer_;
  std::uint64_t chunks_wanted_ = 0;
  bool is_outline_ = false;  // The image is one, at either end.
  std::function<void(Copying)> on_copied_;
  std::optional<Instant> move_waits_since_;  // For the next step of either agent.

  Timer timer_;  // For a start that must wait, or for an end that is overdue.
  bool has_asked_spawner_ = false;
  std::uint64_t agents_answers_ = 0;  // By then.
  bool has_sent_all_output_ = false;  // The agent sends what it holds ahead of the news of an exit.
  Instant next_look_;
};

}  // namespace vproc::stand_in
