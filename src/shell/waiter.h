// `need` as a managed process. It is a subshell that is ready to run the command, and does so once it has
// room.
#pragma once

#include "room/room.h"
#include "shell/image.h"
#include "shell/shell.h"

namespace vproc::shell {

inline const Name resume_name("VP_RESUME");

class Waiter : public Shell {
 public:
  Waiter(Services& services, NeedState state);

  std::string command() const override { return "need " + command_words(); }
  std::optional<std::string> waits_for() const override;
  std::optional<NeedFacts> queued_need() const override;
  std::optional<Attempt> next_attempt() const override;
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
  DeedChecks::Subject as_subject() { return {services_, *self_, state_, wish_.files, wish_.is_attempt}; }
  void follow_parent() { wish_.followed = services_.room.follow_parent(*self_, wish_.followed); }
  void fail(std::string_view reason, int status);
  State copy_of_state();

  Wish wish_;
  DeedChecks checks_;

 private:
  NeedFacts facts() const;
  Attempt record() const;
  void give_up(Status status);
  bool may_begin_here();
  bool has_room_here() const;
  bool has_stamped_inputs();
  bool has_compared_inputs();
  bool has_told_of_outputs();
  bool follows_cut() const;
  void offer_checkpoint();
  void refuse();
  void open_way_back();

  room::Place place_;
  bool is_weighed_ = false;
  bool has_told_of_outputs_ = false;
  Charge files_charge_;                  // For the names of -i and -o.
  std::optional<bool> are_inputs_same_;  // As before the first attempt. Found out each time that it has room.
};

// A process for `need` with these operands. With `only_programs`, the command is never a function or a
// builtin.
std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands,
                                  bool only_programs = false);
std::unique_ptr<Pproc> make_waiter(Services& services, NeedState state);

}  // namespace vproc::shell
