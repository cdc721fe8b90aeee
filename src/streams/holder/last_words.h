// Sees to it that a process's output reaches its client before word of its death, though it had moved while
// the client was silent.
//
// The move relied on the order of the client's connection, which may yet break. So when the process's new
// node dies, its old one gives the output to every gateway before the view settles, and they send it first.
// The new node does the same if the old one dies, since the output may include that of processes left there.
#pragma once

#include <absl/container/btree_map.h>

#include "link/barrier.h"
#include "streams/protocol.h"
#include "vproc/backlogs.h"

namespace vproc::streams {

class Queues;

struct LastWordsName {
  JobId job;
  ViewNumber since = 0;  // Those of a later view may tell of the death of those of an earlier one.
  Incarnation source, destination;
  auto operator<=>(const LastWordsName&) const = default;
};
struct KeepLastWords {
  static constexpr std::string_view name = "KeepLastWords";
  LastWordsName words;
  ViewNumber view = 0;
  std::vector<Deferred> calls;
};
struct LastWordsKept {
  static constexpr std::string_view name = "LastWordsKept";
  ViewNumber view = 0;
};
// From a gateway that cannot wait for a muster. The answer follows the words.
struct GiveLastWords {
  static constexpr std::string_view name = "GiveLastWords";
  ViewNumber loss = 0;
};
struct LastWordsGiven {
  static constexpr std::string_view name = "LastWordsGiven";
  ViewNumber loss = 0;
};
// To one coordinator after a death, so that a gateway need not ask a member that has since fallen silent.
struct HasNoLastWords {
  static constexpr std::string_view name = "HasNoLastWords";
  ViewNumber up_to = 0;  // For the deaths up to this view. 0 takes back what was said before.
};
NodeId keeper_of_assurances(const Roster& roster);  // That coordinator.
struct AskIfNoLastWords {
  static constexpr std::string_view name = "AskIfNoLastWords";
  ViewNumber loss = 0;
};
struct NobodyHasLastWords {
  static constexpr std::string_view name = "NobodyHasLastWords";
  ViewNumber loss = 0;  // As in the question.
  ViewNumber up_to = 0;
  std::vector<Incarnation> except;  // These have said nothing, and must answer for themselves.
};
struct ForgetLastWords {
  static constexpr std::string_view name = "ForgetLastWords";
  LastWordsName words;
};
// A gateway whose client has reconnected asks every member these two, one after the other. Then whatever a
// move has passed is ahead of any word of a death, as on a first connection.
struct ConfirmNoClient {  // Once no earlier connection of the job's client is open there.
  static constexpr std::string_view name = "ConfirmNoClient";
  JobId job;
  Token round = 0;
};
struct ConfirmBacklog {  // Once all that is now in the job's backlog there is safe.
  static constexpr std::string_view name = "ConfirmBacklog";
  JobId job;
  Token round = 0;
};
struct RoundConfirmed {
  static constexpr std::string_view name = "RoundConfirmed";
  JobId job;
  Token round = 0;
};

class LastWords {
 public:
  LastWords(Roster& roster, Post& post, Barrier& barrier, Queues& backlogs);

  void note_move(JobId job, Debt debt, Incarnation destination);
  std::size_t size() const { return moves_.size(); }

 private:
  using Key = std::pair<JobId, Incarnation>;
  struct Moved {
    Debt debt = 0;
    ViewNumber since = 0;  // Unless 0, the gateways have been given it.
  };

  LastWordsName name_of(const Key& key) const;
  void forget_when_safe(const Key& key);
  void confirm_when_safe(Incarnation gateway, ConfirmBacklog question, Debt debt);
  void give_to_gateways();
  void report_if_kept();
  void take_back_assurance();
  NobodyHasLastWords answer_for_members(ViewNumber loss) const;

  Roster& roster_;
  Post& post_;
  Queues& backlogs_;
  absl::btree_map<Key, Moved> moves_;
  std::size_t unacknowledged_ = 0;
  Barrier::Done on_all_kept_;
  ViewNumber given_in_ = 0;
  bool has_seen_death_ = false;                                 // Since it last gave them.
  std::vector<std::pair<Incarnation, LastWordsGiven>> askers_;  // Until they have been given in this view.
  absl::btree_map<NodeId, ViewNumber> has_none_up_to_;          // On a coordinator: what each node last said.
};

}  // namespace vproc::streams
