// The file calls that a daemon has sent to agents, and that await their answers.
#pragma once

#include <chrono>
#include <map>

#include "agent/agents.h"
#include "files/protocol.h"

namespace vproc::files {

struct FileWait {
  JobId job;
  std::string path;
};

class AgentCalls {
 public:
  using Link = std::shared_ptr<agent::AgentLink>;

  explicit AgentCalls(agent::Agents& agents);

  // Fills in the request's ID, and returns it. `path` is what the call may be kept waiting for, if anything.
  template <class Request>
  CallId ask(const Link& link, Request request, std::string_view path, FileCallback<std::string> done) {
    request.id = expect(link, path, std::move(done));
    send(request);
    return request.id;
  }
  // The same in two steps. The second does nothing if the call has failed or been abandoned since the first.
  CallId expect(const Link& link, std::string_view path, FileCallback<std::string> done);
  template <class Request>
  void send(const Request& request) {
    if (const auto call = pending_.find(request.id); call != pending_.end()) call->second.link->send(request);
  }
  CallId next_id() const { return next_id_; }

  // Its callback is not called. `abandon` also tells the agent.
  void forget(CallId id) { pending_.erase(id); }
  void abandon(CallId id);

  std::vector<FileWait> waits_longer_than(Duration time) const;

 private:
  struct Pending {
    Link link;
    std::string path;
    std::chrono::steady_clock::time_point since;
    FileCallback<std::string> done;
    std::string pieces;
  };
  void take_answer(agent::AgentLink& link, Answer answer);
  void fail_calls_to(const agent::AgentLink& link);

  std::map<CallId, Pending> pending_;  // The oldest first.
  // An agent sends one answer at a time, which bounds the pieces that we keep for it.
  std::map<std::weak_ptr<agent::AgentLink>, CallId, std::owner_less<>> unfinished_;
  CallId next_id_ = 1;
  Lifetime lifetime_;
};

}  // namespace vproc::files
