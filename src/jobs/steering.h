// Changes a job's priority and limits, and lets the matcher read them from its own node's copy of the ledger.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "jobs/ledger.h"
#include "room/room.h"

namespace vproc {

class Steering {
 public:
  // Takes Matcher::settings_of and MemoryLimits::read.
  Steering(Timers& timers, Ledger& ledger, room::Room& room);

  struct Refusal {
    Error error;
    std::string reason;
  };
  struct Order {
    Uid caller{};
    bool is_operator = false;
    room::SettingsChange change;
    std::uint64_t revision = 0;
  };
  // Whichever job it is for.
  std::optional<Refusal> objection_to(const Order& order) const;

  // The time goes into it, so that it outranks an earlier change that has failed and is yet on its way.
  std::uint64_t next_revision(const JobRecord& job) const;
  // See client::SteerJob.
  using Done = std::function<void(tl::expected<JobRecord, Refusal>)>;
  void steer(JobId job, const Order& order, const Done& done);
  // For one who has read a job's record and then given it a successor: once that is stored, this passes on
  // any change that came in between.
  void pass_on(JobId job, JobId successor);

 private:
  struct Caller {
    Done done;
    std::optional<Timer> patience;
  };

  void answer(std::uint64_t caller, const tl::expected<JobRecord, Refusal>& result);
  void change_last_attempt(JobId job, const Order& order, const Done& done);
  void publish(JobId job, const room::JobSettings& settings, const Done& done);

  Timers& timers_;
  Ledger& ledger_;
  room::Room& room_;
  std::map<std::uint64_t, Caller> callers_;
  std::uint64_t last_caller_ = 0;
};

}  // namespace vproc
