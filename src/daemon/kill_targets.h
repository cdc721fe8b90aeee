// Whom each kill that a user has named was meant for. Its marks end with its target, so without this a repeat
// would reach the next owner of that number.
//
// The coordinators keep the table in memory, and hand it to each new one. Any two majorities share a member.
// A node also keeps the answers to its own questions, and hands those on too, in case all of them die.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "link/post.h"
#include "link/roster.h"

namespace vproc {

class KillTargets {
 public:
  static constexpr std::size_t most_for_a_user = 65'536;  // The oldest are forgotten.
  using Done = std::function<void(bool is_meant)>;

  KillTargets(Roster& roster, Post& post);

  // Notes that the call is for `target`, unless it has been made for another. Never gives up.
  void bind(Uid user, std::uint64_t call, Pid target, Done done);

 private:
  struct Binding {
    Uid user{};
    std::uint64_t call = 0;
    Pid target;
  };
  struct Bind;
  struct Bound;
  struct Copy;
  struct Question {
    Binding binding;
    Done done;
    NodeSet agreed;
  };
  struct Table {
    absl::flat_hash_map<std::uint64_t, Pid> targets;
    std::deque<std::uint64_t> in_order;
  };

  Pid note(const Binding& binding);  // Gives the first target of that call.
  void ask(std::uint64_t token, Question& question);
  void on(Incarnation from, const Bound& answer);
  void on_view();
  void copy_to(Incarnation coordinator);

  Roster& roster_;
  Post& post_;
  std::map<Uid, Table> tables_;
  std::vector<Incarnation> coordinators_;  // In the last view.
  std::map<std::uint64_t, Question> questions_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc
