// The structs here describe bytes that are on farms' disks, so they never change, and use no type of the rest
// of the program. A member's position in protocol 7 is its number in the present format.
#include "stored/earlier_layouts.h"

#include <map>

#include "stored/format.h"

namespace vproc::stored {
namespace {

using std::optional;
using std::string;
using std::uint16_t;
using std::uint32_t;
using std::uint64_t;
using std::uint8_t;
using std::vector;
using std::chrono::milliseconds;
using std::chrono::nanoseconds;

namespace seven {

struct Id {
  uint32_t number, birth;
};
struct Incarnation {
  uint16_t node;
  uint32_t since;
};
struct Status {
  uint8_t kind, code;
};
struct Client {
  uint32_t sequence;
  Incarnation node;
  uint64_t session;
  uint32_t toggles;
  string machine;
  bool has_stopped_job;  // Not in protocol 4.
};
struct Notice {
  string text;
  bool forbids_success;
  vector<uint16_t> nodes;
};
struct Scratch {
  string path;
  uint32_t gid;
  vector<uint32_t> groups;
  Incarnation remover;
};
struct Tally {
  uint64_t begun, done, failed, cpu_us;
};
struct FailedNeed {
  uint16_t node;
  Status status;
  string command;
};
struct Progress {
  Tally total;
  vector<std::pair<Incarnation, Tally>> departed;
  struct {
    vector<std::pair<Id, FailedNeed>> by_pid;
  } failures;
};
template <class Attachment>
struct JobRecord {
  Id id;
  uint32_t uid;
  string command;
  milliseconds started, grace;
  bool background;
  Attachment client;
  optional<Status> status;
  optional<milliseconds> ended, kill_after;
  vector<Notice> notices;
  string output;
  optional<Scratch> scratch;
  string name;
  optional<Progress> progress;
  uint32_t retries;
  string plan;
  optional<Id> successor;
  string output_host;  // Not in protocol 4, nor in every build of 5.
};

struct Orphans {
  Incarnation node;
  vector<Id> jobs;
};

struct Caller {
  uint32_t uid, gid;
  vector<uint32_t> groups;
};
struct Limit {
  std::int32_t resource;
  uint64_t soft, hard;
};
struct Launch {
  vector<string> arguments, environment;
  string directory;
  uint32_t umask;
  vector<Limit> limits;
  std::int32_t niceness;
  string host;
  vector<string> own_paths;
  optional<string> script;
};
struct Request {
  uint64_t client;
  Launch launch;
  string command;
  struct {
    uint8_t input, output, error;
  } layout;
  uint8_t place;
  nanoseconds grace;
  bool detached;
  string output;
  vector<string> needs;
  string label;
  uint32_t retries, attempt;
  bool has_terminal;  // Not in protocol 4.
};
struct Plan {
  Caller caller;
  Request request;
  string home;  // These two are not in protocol 4.
  std::map<string, vector<string>> usual_needs;
};

struct Member {
  uint16_t node;
  uint32_t since;
  bool draining, takes_work;
  string machine, address;
  struct {
    uint32_t cores;
    uint64_t memory;
    vector<string> tags;
    bool copies_ahead;
  } capacity;
};
struct Enrolment {
  Member member;
  uint64_t nonce;
  nanoseconds lease;
  bool is_beside_store, alive;
  uint8_t fate;
  bool cut_off, held_nothing;
  uint32_t changed;
};
struct FormerTerm {
  uint32_t ended_by;
  vector<uint16_t> coordinators;
  nanoseconds lease;
};
struct Setting {
  string value;
  uint32_t changed;
};
struct Charter {
  uint64_t cluster;
  uint32_t number, term;
  vector<uint16_t> coordinators;
  vector<FormerTerm> former;
  nanoseconds lease;
  uint32_t sound;
  uint16_t nearest_to_store;
  std::map<string, Setting> settings;
  std::map<uint16_t, Enrolment> nodes;
};
struct Balance {
  bool enabled;
  uint32_t moves_per_minute;
};

}  // namespace seven

namespace four {

struct Client {
  uint32_t sequence;
  seven::Incarnation node;
  uint64_t session;
  uint32_t toggles;
  string machine;
};
struct Enrolment {
  seven::Member member;
  uint64_t nonce;
  nanoseconds lease;
  bool is_beside_store, alive;
  uint8_t fate;
  bool cut_off;
  uint32_t changed;
};
struct Charter {
  uint64_t cluster;
  uint32_t number, term;
  vector<uint16_t> coordinators;
  vector<vector<uint16_t>> former;
  nanoseconds lease, former_lease;
  uint16_t nearest_to_store;
  std::map<string, string> settings;
  std::map<uint16_t, Enrolment> nodes;
};

// The former terms are dropped: every daemon of that release has been stopped.
optional<seven::Charter> decode_charter(std::string_view bytes) {
  const optional<Charter> old = decode<Charter>(bytes);
  if (!old) return std::nullopt;
  seven::Charter charter{.cluster = old->cluster,
                         .number = old->number,
                         .term = old->term,
                         .coordinators = old->coordinators,
                         .lease = old->lease,
                         .nearest_to_store = old->nearest_to_store};
  for (const auto& [key, value] : old->settings) charter.settings[key] = {value, old->number};
  for (const auto& [node, was] : old->nodes) {
    charter.nodes[node] = {was.member, was.nonce,   was.lease, was.is_beside_store, was.alive,
                           was.fate,   was.cut_off, false,     was.changed};
  }
  return charter;
}

}  // namespace four

struct ByPosition {
  template <class Struct, class Visit>
  static void for_each(const Struct& value, Visit visit) {
    if constexpr (wire::is_a<Struct, std::pair>) {
      AsListed::for_each(value, visit);
    } else {
      boost::pfr::for_each_field(value,
                                 [&](const auto& member, std::size_t index) { visit(index + 1, member); });
    }
  }
};

// A layout that lacks a struct's last few members is read by adding a zero for each.
template <class Layout>
optional<Layout> decode_lacking(std::size_t members, std::string_view bytes) {
  if (bytes.starts_with(mark)) return std::nullopt;
  return decode<Layout>(string(bytes).append(members, '\0'));
}

template <class Layout>
string upgraded(const optional<Layout>& value, std::string_view bytes) {
  return value ? write<ByPosition>(*value) : string(bytes);
}

}  // namespace

// A record does not say which layout it has. One of protocol 4 may fit a later layout too, with its end in
// the place of the grace's length, and no node ever accepted a grace of more than a year.
string upgrade_job_record(std::string_view bytes) {
  for (const std::size_t lacking : {0, 1}) {
    const auto record = decode_lacking<seven::JobRecord<seven::Client>>(lacking, bytes);
    if (record && record->kill_after < std::chrono::years(2) && (record->status || !record->ended))
      return upgraded(record, bytes);
  }
  return upgraded(decode_lacking<seven::JobRecord<four::Client>>(1, bytes), bytes);
}

string upgrade_plan(std::string_view bytes) {
  optional<seven::Plan> plan;
  for (std::size_t lacking = 0; lacking <= 3 && !plan; ++lacking)
    plan = decode_lacking<seven::Plan>(lacking, bytes);
  return upgraded(plan, bytes);
}

string upgrade_orphans(std::string_view bytes) {
  return upgraded(decode_lacking<seven::Orphans>(0, bytes), bytes);
}

string upgrade_charter(unsigned protocol, std::string_view bytes) {
  if (bytes.starts_with(mark)) return string(bytes);
  optional<seven::Charter> charter =
      protocol == 4 ? four::decode_charter(bytes) : decode<seven::Charter>(bytes);
  if (charter && charter->settings.contains("balance")) {
    string& value = charter->settings["balance"].value;
    value = upgraded(decode<seven::Balance>(value), value);
  }
  return upgraded(charter, bytes);
}

}  // namespace vproc::stored
