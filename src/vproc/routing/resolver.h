// Turns a bare number into the ID of whoever has it now.
//
// A signal is sent only to a whole ID. Otherwise a copy that was held up, or an attempt that its sender gave
// up on, could reach the number's next owner.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>

#include "link/post.h"
#include "vproc/routing/seeker.h"

namespace vproc {

class Resolver {
 public:
  // The owner at some moment during the call. If there was none, its birth is `never_born`.
  using Done = std::function<void(Pid owner)>;

  explicit Resolver(Core& core);

  // Never gives up. A whole ID, or one that this node has a stake in, is answered inside the call.
  void resolve(Scope scope, Done done);
  void found(const std::vector<Scope>& scopes, NodeId node, Seeker::Broadcast broadcast);
  std::size_t size() const { return questions_.size(); }

 private:
  struct WhoHas;
  struct Owner;
  struct Question {
    Scope scope;
    Done done;
    Seeker::Broadcast asked_after = 0;  // What earlier broadcasts find may be a predecessor.
    Instant seek_at;
  };

  std::optional<Pid> known_here(Scope scope) const;
  void ask(std::uint64_t token, Question& question);
  void on(Incarnation from, const WhoHas& query);
  void on(const Owner& answer);
  void seek_due();

  Core& core_;
  absl::btree_map<std::uint64_t, Question> questions_;
  std::uint64_t last_token_ = 0;
  Timer seek_timer_;
};

}  // namespace vproc
