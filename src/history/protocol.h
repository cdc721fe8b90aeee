// How each attempt gets into the history once.
//
// The node where an attempt runs tells every coordinator when it begins, moves and ends. One of them is the
// *scribe*, and writes those that have ended. That node and every coordinator hold an ended attempt until the
// scribe says that it is written, and give it to each new coordinator, and to a scribe that lacks it. The
// book drops repeats. If the node dies, the coordinators presume its attempts lost. The nodes of their
// parents then say what those were told, and the coordinators correct the history and the counts by that.
//
// The coordinators also keep a *roll* of the needs that have made no attempt yet. What is on it at the job's
// end was killed in the queue, and is written as such.
#pragma once

#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "history/book.h"
#include "jobs/progress_messages.h"
#include "link/roster.h"
#include "room/protocol.h"

namespace vproc::history {

// Brings `known` up to date, and gives the coordinators that it lacked.
inline std::set<Incarnation> find_new_coordinators(const Roster& roster, std::set<Incarnation>& known) {
  std::set<Incarnation> newcomers;
  for (const NodeId node : roster.view().coordinators) {
    if (roster.is_up(node)) newcomers.insert(roster.incarnation_of(node));
  }
  for (const Incarnation earlier : std::exchange(known, newcomers)) newcomers.erase(earlier);
  return newcomers;
}

// The first coordinator writes the ledger, and the matcher is as busy, so it is neither if there is a third.
// One that lacks a shared folder is the last choice.
inline NodeId scribe_of(const Roster& roster) {
  NodeId scribe = no_node;
  std::pair best(false, false);
  for (const NodeId node : roster.view().coordinators) {
    if (!roster.is_up(node)) continue;
    const Member& member = *roster.find(node);
    const std::pair fitness(member.takes_work || !member.is_meant_to_work(),
                            node != room::matcher_of(roster));
    if (fitness < best) continue;
    best = fitness;
    scribe = node;
  }
  return scribe;
}

// Attempts that have ended, or are running on the sender.
struct News {
  static constexpr std::string_view name = "Attempts";
  Page page;
};

struct Departed {
  static constexpr std::string_view name = "AttemptDeparted";
  JobId job;
  Attempt::Key attempt;
};

struct Uses {
  static constexpr std::string_view name = "AttemptsUse";
  struct Use {
    Attempt::Key attempt;
    std::uint64_t cpu_us = 0, peak_memory = 0;
  };
  JobId job;
  std::vector<Use> uses;
};

struct Deposition {
  static constexpr std::string_view name = "Deposition";
  JobFacts job;
  progress::Testimony testimony;
  WallTime sent{};  // By the clock that its times are from.
};

// Names some of what a node holds for a job.
struct Items {
  struct Item {
    Attempt::Key attempt;
    Standing standing = Standing::seen;
  };
  std::vector<Item> attempts;
  bool has_reckoning = false;

  bool empty() const { return attempts.empty() && !has_reckoning; }
};

struct AskWritten {
  static constexpr std::string_view name = "AskWritten";
  JobId job;
  Items held;
};

// What is in neither is yet to be written.
struct Written {
  static constexpr std::string_view name = "Written";
  JobId job;
  Items written, lacking;
};

}  // namespace vproc::history
