// Every attempt of a job begins through this, so that no kind of attempt is spared a condition.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "jobs/job_record.h"

namespace vproc {

class Gate {
 public:
  // An attempt that is about to begin.
  struct Entrant {
    // One with `--after` comes twice: as it is made, and as `queued` once the other jobs have ended.
    enum class Kind : std::uint8_t { submitted, queued, automatic, resumed } kind;
    Uid uid{};
    UsersGroups groups;
    std::string_view command, directory;
    // Its own if it is `queued`, null if it is `submitted`, and otherwise that of the attempt before it.
    const JobRecord* record = nullptr;
  };
  struct Bar {
    // What it must wait for, as a phrase for `waiting_for`. If the bar `is_final`, why it is refused.
    std::string reason;
    bool is_final = false;
  };
  // It is asked again for as long as it has the attempt wait.
  using Condition = std::function<std::optional<Bar>(const Entrant&)>;

  void add(Condition condition) { conditions_.push_back(std::move(condition)); }

  // Nothing if the attempt may begin in this turn. All are asked, since one may take a round trip to answer.
  std::optional<Bar> ask(const Entrant& entrant) const {
    std::optional<Bar> gravest;
    for (const Condition& condition : conditions_) {
      std::optional<Bar> bar = condition(entrant);
      if (bar && (!gravest || bar->is_final)) gravest = std::move(bar);
    }
    return gravest;
  }

 private:
  std::vector<Condition> conditions_;
};

}  // namespace vproc
