// Lets a user have more files open on a node than their agents could hold, as each of 20,000 queued jobs or
// frames has its log. When the user is short of descriptors or agents, the regular files that have been idle
// longest are *shelved*: the agent closes them, and opens them again by their paths at their next use.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "files/real_file.h"

namespace vproc::files {

class ShelvableFile;

class Shelf : public std::enable_shared_from_this<Shelf> {
 public:
  struct Hooks {
    std::function<std::size_t(Uid)> processes_of = [](Uid) { return 0; };  // On this node.
    // A shelved file is wanted, and its path no longer leads to it. Every call on it fails.
    std::function<void(JobId, const std::string& path)> lost = [](JobId, const std::string&) {};
  };

  Shelf(boost::asio::io_context& loop, agent::Deliver deliver, agent::Agents& agents,
        std::shared_ptr<AgentCalls> calls);

  // Each makes one call of AgentCalls. The first gives EMFILE if the user has all the files that they may.
  void open(const AgentCalls::Link& link, OpenRequest request, FileCallback<std::shared_ptr<File>> done);
  std::shared_ptr<File> adopt(const AgentCalls::Link& link, AdoptedFile file);

  Hooks hooks;

 private:
  friend class ShelvableFile;
  struct Account {
    std::size_t descriptors = 0;  // That agents hold, or have been asked to open.
    std::size_t shelved = 0;
    std::size_t opening = 0, shelving = 0;
    std::deque<std::function<void()>> unsent;  // Requests to open, which wait for descriptors.
    std::list<ShelvableFile*> idle;            // That could be shelved, the least recently used first.
  };

  std::shared_ptr<void> count(Uid user, std::size_t Account::*counter);  // While the result lives.
  void open_descriptor(const AgentCalls::Link& link, OpenRequest request,
                       FileCallback<std::shared_ptr<AgentFile>> done);
  void review_soon();
  void review(Account& account) const;
  bool shelve_all_of(JobId job);

  boost::asio::io_context& loop_;
  agent::Deliver deliver_;
  agent::Agents& agents_;
  std::shared_ptr<AgentCalls> calls_;
  std::size_t most_descriptors_;
  std::map<Uid, Account> accounts_;
  std::map<JobId, std::set<ShelvableFile*>> open_by_job_;
  bool will_review_ = false;
  Lifetime lifetime_;
};

}  // namespace vproc::files
