// Which jobs may run real programs on a node. A program keeps its job's agent for as long as it runs, so only
// so many of one user's jobs have a permit at once. The others get theirs in the order in which they asked.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "vproc/types.h"

namespace vproc::agent {

class Permits {
 public:
  explicit Permits(std::size_t most_per_user) : most_per_user_(most_per_user) {}

  // The job has its permit, or its place in line, for as long as any result for it lives. `on_granted` is
  // called if the permit comes later, and must not call this object.
  [[nodiscard]] std::shared_ptr<void> ask(const Job& job, std::function<void()> on_granted);
  // The same, but the job has its permit at once, whatever the limit.
  [[nodiscard]] std::shared_ptr<void> take(const Job& job);

  bool is_granted(JobId job) const;
  bool is_in_line(JobId job) const { return applications_.contains(job) && !is_granted(job); }
  bool would_grant(const Job& job) const;

 private:
  struct Application {
    Uid user{};
    std::list<std::function<void()>> askers;
    std::optional<std::list<JobId>::iterator> place;  // In its user's line. Empty once it is granted.
  };
  struct User {
    std::size_t granted = 0;
    std::list<JobId> line;
  };

  void grant(Application& application);
  void withdraw(JobId job);

  std::size_t most_per_user_;
  std::map<JobId, Application> applications_;
  std::map<Uid, User> users_;
  Lifetime lifetime_;
};

}  // namespace vproc::agent
