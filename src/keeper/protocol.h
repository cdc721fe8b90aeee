// All that a daemon and a keeper say to each other. A keeper outlives its daemon, and runs its own release's
// code to its end, so these are in the stored format: add members under new numbers, and change none.
//
// Each side sends its whole state whenever that changes, so a new daemon needs no history.
#pragma once

#include <optional>

#include "base/timers.h"
#include "room/stored_hold.h"

namespace vproc::keeper {

// What a daemon must know of a frame that it has not started. The keeper only gives it back.
struct Booking {
  JobId job;
  Uid user{};
  std::string account;
  Pid need;
  HoldId hold;
  std::uint32_t cores = 0;
  std::uint64_t memory = 0;
  Counts counts;
  Devices devices;
  bool allows_eviction = false;
  std::uint32_t jobs_attempt = 0;  // These two are as in room::Claimant.
  std::string receipts;
  std::optional<Duration> patience;  // As in Keeping.
};

struct Signal {
  enum class Reach : std::uint8_t { command, group, all };
  std::uint8_t number = 0;
  Reach reach = Reach::command;
  bool ends_the_deaf = false;  // A process that ignores it gets SIGTERM instead.
};

struct Mark {  // As in likeness::Marks.
  std::uint64_t item = 0, mark = 0;
};

struct Answer {
  std::int32_t error = 0;     // With which the call is to fail.
  std::string served_folder;  // Nothing in it need be compared.
  std::vector<Mark> marks;
};

// The first on each connection comes with the daemon's os::Lifeline, which the keeper holds until that
// connection has closed and the frame is frozen.
struct Order {
  std::uint64_t serial = 0;  // From 1 on each connection.
  Duration lease_end{};      // By CLOCK_BOOTTIME.
  // For how long the frame lasts after its lease or its connection, if no other daemon comes. If it is
  // left out, it stays as it was.
  std::optional<Duration> patience;
  bool may_run = false;
  bool is_to_be_killed = false;
  bool is_to_end = false;  // The same, and nobody wants its output or its status.
  std::uint64_t output_taken = 0, question_answered = 0;  // Their numbers.
  bool is_stdout_closed = false, is_stderr_closed = false;
  std::vector<Signal> signals;  // Since the last order.
  Answer answer;                // Only in the first order that has its question's number.
};

struct Output {
  std::uint64_t number = 0;
  std::int32_t fd = 0;
  std::string bytes;
};

// A shared file that the frame has open to append to it or to change it in place, and that no other machine
// may write meanwhile. The numbers are as in LogName.
struct SharedFile {
  std::uint64_t inode = 0, mount = 0, birth = 0;
  std::string path;
  bool is_log = false;
  bool operator==(const SharedFile&) const = default;
};

// A call of the frame's waits for the answer.
struct Question {
  enum class Use : std::uint8_t {
    write_shared,  // It is answered once the report's files are claimed, and listed as mapped.
    read_own,
    refused,
    list_own,
    change_own,
    run_own,
    made,        // The call has made or changed something in a local place.
    needs_home,  // It has reached a local place away from home.
    marks,
  };
  std::uint64_t number = 0;
  Use use = Use::read_own;
  std::string text;  // The path, or why the frame must end.
  // As in a likeness::FileUse. Keepers of 0.4.0 asked only about what had been opened, and so leave them out.
  bool stops_at_link = false, needs_no_bytes = false;
  std::string changed;  // As for Comparer::note_change.
  // As in a likeness::MarksWanted.
  std::uint8_t facet = 0;
  std::uint32_t reach = 0;
  bool is_for_tags = false;
};

struct Reading {
  std::uint64_t user_us = 0, system_us = 0;
  std::uint64_t memory = 0;  // That no disk backs, in bytes.
};

// None of its processes is left, and the servers have what it wrote.
struct End {
  std::int32_t wait_status = 0;
  std::string trouble;  // If there is any, the status is not to be believed.
};

struct Report {
  std::optional<Booking> booking;  // In the first on each connection.
  std::vector<SharedFile> shared_files;
  std::uint64_t obeyed = 0;  // The last order's serial.
  Duration ran{};            // Without the time for which it was frozen.
  Reading reading;
  std::optional<Output> output;  // Once on each connection, until it is taken.
  std::optional<Question> question;
  std::optional<End> end;                // After all its output has been taken.
  std::int32_t keeper = 0;               // Its PID.
  SignalMask signals = 0;                // All that the frame has been sent.
  std::vector<SharedFile> mapped_files;  // For writing.
  SignalMask signals_from_machine = 0;   // That its processes have had from outside the cluster.
};

}  // namespace vproc::keeper

namespace vproc::stored {

template <>
inline constexpr auto fields<keeper::Booking> = [] {
  using S = keeper::Booking;
  return std::tuple{Field{1, &S::job},           Field{2, &S::user},
                    Field{3, &S::account},       Field{4, &S::need},
                    Field{5, &S::hold},          Field{6, &S::cores},
                    Field{7, &S::memory},        Field{8, &S::counts},
                    Field{9, &S::devices},       Field{10, &S::allows_eviction},
                    Field{11, &S::jobs_attempt}, Field{12, &S::receipts},
                    Field{13, &S::patience}};
}();
template <>
inline constexpr auto fields<keeper::Signal> = [] {
  using S = keeper::Signal;
  return std::tuple{Field{1, &S::number}, Field{2, &S::reach}, Field{3, &S::ends_the_deaf}};
}();
template <>
inline constexpr auto fields<keeper::Mark> =
    std::tuple{Field{1, &keeper::Mark::item}, Field{2, &keeper::Mark::mark}};
template <>
inline constexpr auto fields<keeper::Answer> =
    std::tuple{Field{1, &keeper::Answer::error}, Field{2, &keeper::Answer::served_folder},
               Field{3, &keeper::Answer::marks}};
template <>
inline constexpr auto fields<keeper::Order> = [] {
  using S = keeper::Order;
  return std::tuple{Field{1, &S::serial},
                    Field{2, &S::lease_end},
                    Field{3, &S::patience},
                    Field{4, &S::may_run},
                    Field{5, &S::is_to_end},
                    Field{6, &S::output_taken},
                    Field{7, &S::question_answered},
                    Field{8, &S::is_stdout_closed},
                    Field{9, &S::is_stderr_closed},
                    Field{10, &S::signals},
                    Field{11, &S::is_to_be_killed},
                    Field{12, &S::answer}};
}();
template <>
inline constexpr auto fields<keeper::Output> = [] {
  using S = keeper::Output;
  return std::tuple{Field{1, &S::number}, Field{2, &S::fd}, Field{3, &S::bytes}};  // 4 has been used.
}();
template <>
inline constexpr auto fields<keeper::SharedFile> = [] {
  using S = keeper::SharedFile;
  return std::tuple{Field{1, &S::inode}, Field{2, &S::mount}, Field{3, &S::birth}, Field{4, &S::path},
                    Field{5, &S::is_log}};
}();
template <>
inline constexpr auto fields<keeper::Question> = [] {
  using S = keeper::Question;
  return std::tuple{
      Field{1, &S::number},         Field{2, &S::use},     Field{3, &S::text},  Field{4, &S::stops_at_link},
      Field{5, &S::needs_no_bytes}, Field{6, &S::changed}, Field{7, &S::facet}, Field{8, &S::reach},
      Field{9, &S::is_for_tags}};
}();
template <>
inline constexpr auto fields<keeper::Reading> = [] {
  using S = keeper::Reading;
  return std::tuple{Field{1, &S::user_us}, Field{2, &S::system_us}, Field{3, &S::memory}};
}();
template <>
inline constexpr auto fields<keeper::End> =
    std::tuple{Field{1, &keeper::End::wait_status}, Field{2, &keeper::End::trouble}};
template <>
inline constexpr auto fields<keeper::Report> = [] {
  using S = keeper::Report;
  return std::tuple{Field{1, &S::booking},  Field{2, &S::shared_files},  Field{3, &S::obeyed},
                    Field{4, &S::ran},      Field{5, &S::reading},       Field{6, &S::output},
                    Field{7, &S::question}, Field{8, &S::end},           Field{9, &S::keeper},
                    Field{10, &S::signals}, Field{11, &S::mapped_files}, Field{12, &S::signals_from_machine}};
}();

}  // namespace vproc::stored
