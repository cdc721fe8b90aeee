// Relays between the nodes of a job and its client, on the node that the client talks to. It keeps only
// copies, so its death loses nothing.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/timers.h"
#include "link/post.h"
#include "streams/attachment.h"
#include "streams/holder/last_words.h"
#include "streams/home/client_appends.h"

namespace vproc::streams {

class Gateway {
 public:
  Gateway(Roster& roster, Timers& timers, Post& post, Barrier& barrier, ClientAppends& appends,
          const StreamHooks& hooks);
  ~Gateway();

  std::unique_ptr<Attachment> attach(JobId job, std::function<void(std::string)> send, Attaching attaching);
  std::optional<ClientsOutput> offered_output(JobId job, Channel channel) const;
  std::size_t size() const { return clients_.size(); }
  std::size_t last_words_kept() const { return last_words_.size(); }

 private:
  class Client;
  struct Living;
  struct SendFrame;
  struct AskTaken;
  struct Taken;

  const std::shared_ptr<const Living>& living();
  Client* recipient(JobId job) const;
  void resume();
  void ask_for_last_words();
  void take_assurance(const NobodyHasLastWords& assurance);
  void use_assurance();
  void send_frames();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Musters& musters_;
  ClientAppends& appends_;
  const StreamHooks& hooks_;
  std::shared_ptr<const Living> living_;
  absl::btree_map<JobId, Client*> clients_;
  // These still collect their jobs' requests. The nodes repeat to the successors what is left unanswered.
  absl::btree_map<JobId, Client*> retiring_;
  // What an old client has taken, and its node. That node may hear of the new client from the store, and say
  // this, before the new client is served here.
  absl::btree_map<std::pair<JobId, Incarnation>, std::unique_ptr<Taken>> early_words_;
  Timer early_words_expiry_;
  absl::btree_map<LastWordsName, std::string> last_words_;  // Each is a frame.
  Token last_round_ = 0;
  bool awaits_last_words_ = false;  // From a node's death until the view has settled.
  ViewNumber asked_up_to_ = 0, has_words_up_to_ = 0;
  ViewNumber no_words_up_to_ = 0;  // As a coordinator has said since the last death.
  struct Assurance {
    ViewNumber up_to = 0;
    absl::btree_set<Incarnation> awaited;  // These must first answer for themselves.
  };
  std::optional<Assurance> assurance_;
};

}  // namespace vproc::streams
