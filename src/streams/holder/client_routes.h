// Carries this node's calls to their jobs' clients, wherever those are connected now.
//
// A client's streams have no holders to count and no address to carry: a process finds its client by its
// job. The first guess is the job's origin, so while all goes well nobody asks the ledger.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <deque>

#include "link/post.h"
#include "streams/attachment.h"
#include "streams/holder/backlog_keeper.h"
#include "streams/holder/call.h"

namespace vproc::streams {

class ClientRoutes {
 public:
  ClientRoutes(Roster& roster, Timers& timers, Post& post, const StreamHooks& hooks);
  void set_keeper(BacklogKeeper& keeper) { keeper_ = &keeper; }
  void on_loan(std::function<void(JobId, std::string_view bytes)> handler) { loan_ = std::move(handler); }
  void on_lost_output(std::function<void(JobId)> handler) { lost_output_ = std::move(handler); }
  std::function<std::optional<Job>(JobId)> find_job;  // If it has a process here.
  std::function<void(JobId)> on_input_cut_off;

  // Sends a stretch of the job's backlog, and again if need be.
  void deliver(JobId job, Debt after, Debt last);
  void ask(const std::shared_ptr<Call>& call, JobId job, Channel channel, std::optional<TerminalUser> user);
  // What a stalled call becomes on another node: a repetition, which the client answers without doing it
  // again.
  Task bequeath(const Call& call);
  std::size_t size() const { return routes_.size(); }

 private:
  struct OpenRequest {
    std::weak_ptr<Call> call;
    Channel channel;
    std::optional<TerminalUser> user;
    Token keeps = 0;           // Unless 0, it has no call, and is a Keep.
    Debt after = 0, last = 0;  // Unless `last` is 0, it has no call, and is a Deliver.
    ViewNumber loss = 0;       // The last before it was made.
  };
  struct Route {
    Route(ClientRoutes& routes, JobId id);

    JobId job;
    std::optional<ClientPlace> place;  // Empty while we are finding out.
    Instant learned{};
    Duration pause{};  // Before the next question to the ledger.
    Timer timer;       // Asks that question, or forgets a route that is not in use.
    absl::btree_map<Token, OpenRequest> requests;
    absl::btree_set<Token> to_keep;  // The client must not forget their answers before it has the Keep.
    Waiters waiters;
    std::optional<Job> owner;  // For its spare output.
    bool has_told_of_input = false;
    bool is_looking_past_suspect = false;
    std::optional<Incarnation> borrower;  // As the client last said.
  };

  std::shared_ptr<Route> find(JobId job) const;
  std::shared_ptr<Route> route_for(JobId job);
  void open(Route& route, OpenRequest request);
  void send(Route& route, Token token);
  void wait_for_next_client(Route& route, Token token);
  void answer(Route& route, Token token, Answer answer);
  void note_lost_output(JobId job);
  static void stall(Route& route, Token up_to);
  void stall_backlog(const Route& route, Token up_to, bool is_stranded);
  void lose(Route& route);
  void locate(Route& route);
  void settle_at(Route& route, ClientPlace place);
  void on_timer(JobId job);
  void look_past_suspects();
  void tidy(Route& route);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const StreamHooks& hooks_;
  BacklogKeeper* keeper_ = nullptr;
  std::function<void(JobId, std::string_view)> loan_;
  std::function<void(JobId)> lost_output_;
  std::deque<JobId> with_lost_output_;  // The latest that we have told of.
  absl::btree_map<JobId, std::shared_ptr<Route>> routes_;
  Token next_token_ = 1;
  Timer suspect_timer_{timers_, [this] { look_past_suspects(); }};
};

}  // namespace vproc::streams
