// The attempt that a kept frame runs under. To the cluster it is the whole frame.
//
//   Unbegun --> Reclaiming --> Running --the frame ends--> Finished ---------------------> Detached
//                   |             |------its node is stopping--> SettingAside --frozen--> Detached
//                   `-------------`------its attempt dies--> Ending --it can run no more--> Detached
//
// Invariants:
// - The frame may run only in Running, and only while its attempt is not stopped.
// - There is a link in every state but the first and the last.
// - A signal that the attempt has taken reaches the keeper, in order.
// - The status of a frame that has finished stays with its keeper until the need's node has it.
#pragma once

#include <variant>

#include "keeper/claims.h"
#include "keeper/keepers.h"
#include "keeper/mappings.h"

namespace vproc::keeper {

class KeptFrame final : public Pproc {
 public:
  KeptFrame(Keepers& keepers, Program program);
  ~KeptFrame() override;

  HostKind kind() const override { return HostKind::native; }
  std::string command() const override { return words_; }
  void bind(Vproc& self) override { self_ = &self; }
  void run() override;
  bool is_busy() const override { return is_busy_; }
  bool is_handling_signals() const override { return link_ != nullptr; }
  std::string why_it_stays() const override { return "it is a kept frame"; }
  Footprint footprint() const override { return footprint_; }
  std::uint64_t anonymous_memory() const override { return footprint_.memory; }
  std::optional<Weight> weight() const override { return Weight{.anonymous = footprint_.memory}; }
  void stop() override { allow_running(false); }
  void resume() override { allow_running(is<Running>()); }
  void once_stopped(std::function<void()> then) override;
  void on_woken_while_stopped() override;
  bool finish() override;
  Freeze freeze(NodeId /*to*/) override { return {Freeze::State::refused, why_it_stays()}; }
  void save(Writer& image, NodeId to) override;

  pid_t keeper() const { return link_->report().keeper; }
  JobId job() const { return self_->job().id; }
  Duration patience() const { return link_->order.patience.value_or(Duration()); }
  void renew_lease();  // Also outside a turn.
  void attend();       // At each renewal, in a turn.

 private:
  struct Unbegun {
    Command command;
  };
  // The frame is frozen until this attempt has the claims that the last one had. A new frame has none.
  struct Reclaiming {
    std::size_t files_looked_at = 0;
  };
  struct Running {};
  struct Finished {};      // The attempt ends with the frame's own status.
  struct SettingAside {};  // For the node's next life.
  struct Ending {
    Instant since;
    std::uint64_t serial = 0;  // Of the order to kill it.
  };
  struct Detached {};  // Keepers has the link, if there was one.
  using State = std::variant<Unbegun, Reclaiming, Running, Finished, SettingAside, Ending, Detached>;
  template <class One>
  bool is() const {
    return std::holds_alternative<One>(state_);
  }

  // How one of its two outputs may be written.
  enum class Sink : std::uint8_t { unknown, repeatable, exact };

  void begin(Command command);
  void take_over_signals(Command& command);
  void allow_running(bool may_run);
  void pass_on_signals();
  void write_output();
  bool knows_sink(const Output& output);
  bool has_shared_files();
  void reclaim(Reclaiming& state);
  void answer_question();
  void fetch_marks(const Question& question);
  std::optional<Answer> compare(const Question& question);
  void leave_machine(const std::string& why);
  void meter();
  void conclude(const End& end);
  void fail(std::string_view why);
  void begin_to_end();
  bool has_ended(const Ending& ending);
  void hand_back();
  room::KeptHolds& kept_holds() const { return keepers_.node_.room().kept_holds(); }

  Keepers& keepers_;
  Vproc* self_ = nullptr;
  State state_;
  Descriptors descriptors_;
  std::string words_;
  HoldId hold_;
  std::unique_ptr<Link> link_;
  Reading used_before_;  // Under earlier attempts.
  std::uint64_t peak_memory_ = 0;
  Footprint footprint_;
  SignalMask deaf_in_background_ = 0;
  bool is_busy_ = false;
  std::function<void()> once_stopped_;

  Io write_;
  std::array<Sink, 2> sinks_{};
  bool is_written_ = false;  // The report's output has been, though perhaps only behind.

  Claims claims_;
  Mappings mappings_;
  Io look_;
  std::uint64_t marks_question_ = 0;  // The last for which they have been fetched.
  Timer end_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::keeper
