// `need` as a managed process. It is a subshell that is ready to run the command, and does so once it has
// room.
#pragma once

#include "frames/kept_notes.h"
#include "room/room.h"
#include "shell/image.h"
#include "shell/shell.h"

namespace vproc::room {
struct Vigil;
}  // namespace vproc::room

namespace vproc::shell {

inline constexpr int need_usage_error = 2;

class Waiter : public Shell {
 public:
  Waiter(Services& services, NeedState state);

  std::string command() const override { return "need " + command_words(); }
  std::optional<std::string> waits_for() const override;
  std::optional<NeedFacts> queued_need() const override;
  std::optional<Attempt> next_attempt() const override;
  bool take_order(const NeedOrder& order) override;
  void run() override;
  bool is_handling_signals() const override { return false; }
  void stop() override { place_.leave(); }
  void on_woken_while_stopped() override;
  void on_parent_moved() override { self_->wake(); }
  void on_found_tied() override;
  bool finish() override;
  Freeze freeze(NodeId to) override;
  Freeze prepare() override { return {}; }  // Its programs will have their permit, with its room.
  void save(Writer& image, NodeId to) override;

 protected:
  std::string command_words() const;
  // False if it has failed instead, for want of memory.
  bool settle_in();
  // False until the command is known to be worth running. If it is not, the process ends.
  bool is_to_do();
  // The same, for a skip in an earlier attempt of its job.
  bool is_wanted();
  // The same, for a kept frame that an earlier attempt of its job has left. That is to go on, or cannot
  // write.
  bool has_seen_to_earlier_frame();
  bool has_followed_note();  // False until it has a vigil for the frame of its note, or has found no note.
  // For a need that has a vigil. False until its next attempt can go on with the frame.
  bool can_go_on(const room::Vigil& vigil);
  bool may_have_note() const;
  std::string log_of_need() const;  // A shared `--log` of a kept frame, or empty.
  void skip();                      // It is called until the process has ended.
  bool is_held_up_by_survivor();    // See frames/survivors.h.
  void start_afresh();              // For a requeue of a need that has made no attempt.
  bool has_cleared_checkpoint();
  bool is_held_up_by_late_writes();
  frames::DeedChecks::Subject as_subject();
  std::vector<frames::Inherited> inherited();
  void follow_parent() { wish_.followed = services_.room.follow_parent(*self_, wish_.followed); }
  void fail(std::string_view reason, int status);
  State copy_of_state();

  Wish wish_;
  frames::DeedChecks checks_;
  struct ForNote {
    frames::KeptNotes calls;
    std::optional<frames::KeptNotes::Earlier> earlier;
    std::optional<frames::KeptNote> own;
    bool is_done = false;  // The earlier one has its vigil, or its own has been written.
  };
  std::unique_ptr<ForNote> note_;  // Null but while it is in use.

 private:
  NeedFacts facts() const;
  std::size_t labels_footprint() const;
  std::uint32_t digest() const;
  Attempt record() const;
  void enrol();
  void tell_history(Attempt::Kind kind);
  void give_up(Status status);
  bool may_have_mark() const;
  bool knows_mark();
  void end_as_skipped(std::string_view names);
  bool has_noted_redo();
  bool has_folders();
  void leave_orders_with_room();
  bool may_begin_here();
  bool has_room_here() const;
  bool has_compared_inputs();
  bool has_outlasted_caches();
  bool may_ask_to_be_kept();
  bool has_stamped_kept_inputs();
  bool has_written_note();
  bool has_log_away();
  void export_variable(std::string_view name, std::string_view value);
  void tell_booking(bool is_outermost);
  void offer_checkpoint();
  void watch_inputs();
  void refuse();
  void open_way_back();

  room::Place place_;
  std::unique_ptr<Timer> cache_timer_;
  std::unique_ptr<Io> folder_io_;  // Null but while it is in use.
  bool is_weighed_ = false, awaits_late_writes_ = false;
  Box<std::string> mark_;                // The path of the mark of its skip, whether or not there is one.
  Charge files_charge_;                  // For the names of -i and -o.
  std::optional<bool> are_inputs_same_;  // As before the first attempt. Found out each time that it has room.
};

// A process for `need` with these operands. With `only_programs`, the command is never a function or a
// builtin.
std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands,
                                  bool only_programs = false);
// The same for options that have been read, and have no --each. `is_own` if the command is one of those two.
std::unique_ptr<Pproc> make_need(Process& process, room::NeedOptions options, std::span<const Text> command,
                                 bool is_own, const Batch::Requeued& earlier = {});
// A shell that only says something and exits.
std::unique_ptr<Pproc> make_speaker(Services& services, State state, std::string_view message, int status);
std::unique_ptr<Pproc> make_waiter(Services& services, NeedState state);

}  // namespace vproc::shell
