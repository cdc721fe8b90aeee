// What a stream's holders and its home say to each other. docs/internals/streams.md tells the story.
#pragma once

#include <cerrno>
#include <climits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/ids.h"
#include "streams/client_streams.h"

namespace vproc::streams {

// The most that one request carries, so that bulk data cannot hold up other messages for long.
inline constexpr std::size_t chunk_size = 64 << 10;
// The same, for a write to a regular file. Other writers must not tear it, so see RestOfWrite.
inline constexpr std::size_t longest_file_write = 8 << 20;

using Token = std::uint64_t;  // Numbers a node's requests, upward.

// In place of an errno, after the death of a home. Calls::survives_loss says what a process sees of each.
inline constexpr int lost_stream = -1;   // No node can carry on for that home.
inline constexpr int damaged_file = -2;  // The file's lock has gone with it, or bytes that it had accepted.
inline constexpr int lost_answer = -3;   // The pipe had left it, but it may have served this request before.
// For a Deliver that has reached a node ahead of the stretch before it. It is to be sent again.
inline constexpr int out_of_turn = -4;
// From a client that has done nothing, since the caller may have ended while the request waited.
inline constexpr int ask_again = -5;
// For an append that has not been made: see holder/clients_logs.h. With the first, a home gives the client's
// descriptor and the file's status, and a client gives its own file's.
inline constexpr int maybe_clients_log = -6, not_clients_log = -7;

enum class ClientsLog : std::uint8_t { unknown, is_not, has_appended };  // What a holder has found out.

// A log that the job has opened by its name, for a client to compare with its own file.
struct NamedLog {
  OpenFileStatus status;
  std::optional<FileStatus> earlier;  // Of the client's file, at some time before `status`.
};

// As the `whence` of a Seek, it changes nothing, and gives a file's offset and the stream's encoded Use.
inline constexpr int whence_of_use = INT_MIN;
struct Use {
  // A count that grows with that node's reads, and by the size of each of its writes to a file.
  std::map<Incarnation, std::uint64_t> by_node;
  // For a file with a home: the last `run` of those bytes were all of one Request::family.
  std::uint32_t family = 0;
  std::uint64_t run = 0;
};

struct RequestName {
  Incarnation node;
  Token token = 0;
  auto operator<=>(const RequestName&) const = default;
};

struct Read {
  std::uint32_t limit = 0;
  Until until = Until::any;
  std::uint32_t loan = 0;               // The home may lend up to this much of what follows.
  bool may_share_loan = false;          // Even if other nodes hold the end too.
  bool must_share_loan = false;         // Another node may hold it, though the home may not have heard.
  bool takes_ahead = false;             // For an Intake. EBUSY if it may not.
  std::optional<RequestName> collects;  // Its bytes were read already: see Answer::kept_as.
};
struct Write {
  std::string data;
  WriteTerms terms;
};
struct Await {
  Direction direction = Direction::in;
};
struct CountInput {};  // FIONREAD
// Gets or sets the O_NONBLOCK of a pipe's end, a FIFO, a device or a client's channel.
struct Blocking {
  Direction side = Direction::in;
  std::optional<bool> makes_nonblocking;
};
struct Seek {
  std::int64_t offset = 0;
  int whence = 0;
};
struct Lock {  // flock, which belongs to the open file and so can be held only by its home.
  int how = 0;
};
struct AwaitWriter {};  // The second half of opening a FIFO.
struct GetTerminal {};
struct SetForeground {
  Pgid group;
  ForegroundStep step = ForegroundStep::only;
  std::optional<Pgid> shell;    // The group that the caller leads or will, if it is an interactive shell.
  bool is_first_group = false;  // `group` is the one with which the job began.
};
struct SetModes {
  std::optional<TerminalModes> modes;
  bool discard_input = false;
};
struct SetWindow {
  WindowSize window;
};
struct HangUp {};
struct FirstGroupStops {  // See KernelHooks::first_group_stops.
  int signal = 0;
};
// For a client: another node may repeat this request of ours, at any time. For a node: it stands for a
// request whose caller has gone, and only fetches the answer, which may have a loan to be ended.
struct Keep {
  Token token = 0;
  // From a gateway: the writes that an earlier client has made, and their sizes.
  std::vector<std::pair<RequestName, std::uint64_t>> written;
};

// The `count` of an answer to an Intake is the block's offset in the loan, plus this many times the moves
// that the pipe had made when the loan began. A pipe that is made again after its home's death begins
// another.
inline constexpr std::uint64_t longest_intake = std::uint64_t{1} << 48;

// What a node may write behind before its client has said anything.
inline constexpr std::uint32_t standing_credit = 4 << 10;

// The most that a pipe lets its writers be ahead of its readers.
inline constexpr std::uint32_t largest_window = 1 << 20;

// Calls on one stream, or on a client's, that have already returned.
struct Deferred {
  RequestName name;  // Numbered upward by the node where they were made. Other nodes may pass them on.
  Channel channel = Channel::output;
  std::string output;            // Or, at the end of an Intake, a ByteQueue of what was not read.
  std::uint64_t bytes_read = 0;  // Of that node's loan.
  bool ends_loan = false;
  bool shares_loan = false;  // The count is now complete, and the node counts every later read.
  bool is_paged = false;     // As in WrittenBytes.
};
struct Deliver {              // A stretch of the sender's backlog.
  std::uint64_t follows = 0;  // Unless 0, the `last` of the stretch before it, which is not yet acknowledged.
  std::uint64_t last = 0;
  std::vector<Deferred> calls;
};
struct Credit {
  std::uint32_t bytes = 0;  // How much may be written behind and not yet be acknowledged.
  bool is_closed = false;   // A write of the client's has failed, so there will never be any credit again.
  std::uint32_t bulk_bytes = 0;  // From a client: in place of `bytes`, for real programs that write much.
  bool is_exact = false;         // It is the room in a kernel's pipe, so no byte more may be written behind.
};

using Operation =
    std::variant<Read, Write, Await, Seek, AwaitWriter, GetTerminal, SetForeground, SetModes, SetWindow,
                 HangUp, Keep, Lock, FileCall, Deliver, FirstGroupStops, CountInput, Blocking>;

// A home answers every request at once. With EAGAIN or `background` it has done nothing, and will tell the
// asking node when to try again.
struct Answer {
  int error = 0;
  std::uint64_t count = 0;
  std::string data;
  std::optional<TerminalState> terminal;
  bool background = false;       // The caller may not use the terminal now.
  bool has_lost_output = false;  // From a client: its file has refused some.
  std::optional<Credit> credit;
  std::string loan;
  bool is_loan_exclusive = false;       // From a node: see Account::Loan.
  std::optional<Incarnation> borrower;  // From a client: why a read must wait.
  // With EAGAIN: the read was made, and the home keeps its bytes under this name until they may be seen.
  std::optional<RequestName> kept_as;
  std::optional<bool>
      is_nonblocking;  // With a wait, and for Blocking. Empty if the home has never been told.

  bool is_wait() const { return error == EAGAIN || background; }
  // A wait for a loan or a debt, although the stream may have bytes.
  static Answer held_up() { return {.error = EAGAIN, .count = 1}; }
  bool is_held_up() const { return error == EAGAIN && (count != 0 || borrower); }
};

// From what a File has given.
template <class T>
Answer answer_for(OrErrno<T> result) {
  Answer answer;
  if (!result) {
    answer.error = result.error();
  } else if constexpr (std::is_integral_v<T>) {
    answer.count = *result;
  } else if constexpr (!std::is_void_v<T>) {
    answer.data = std::move(*result);
  }
  return answer;
}

// ---- Pipes and files, whose home is a node.

struct StreamId {
  Incarnation maker;
  std::uint64_t serial = 0;
  auto operator<=>(const StreamId&) const = default;
};

// A pipe has two ends. A file has only `in`, however it was opened.
struct End {
  StreamId stream;
  Direction side = Direction::in;
  auto operator<=>(const End&) const = default;
};

struct Address {
  Incarnation home;
  std::uint32_t moves = 0;  // Of two addresses for a stream, the one with more is the later.
};

struct Request {
  static constexpr std::string_view name = "StreamRequest";
  Token token = 0;
  StreamId stream;
  Operation operation;
  Token oldest = 0;  // This node has the answer to each request on the stream before that one.
  bool is_repeat = false;
  std::uint32_t credit =
      0;  // For a pipe's write end: how far the node would like to be ahead of the readers.
  std::optional<Pid> writer;  // For a write whose process is at the home.
  // For a file: the PID of the caller's eldest ancestor on its node, or of the need that this belongs to.
  std::uint32_t family = 0;
  RestOfWrite rest;
  ClientsLog clients_log = ClientsLog::unknown;
  bool heeds_mode = false;  // See Io::heeding_mode.
};
struct Reply {
  static constexpr std::string_view name = "StreamReply";
  Token token = 0;
  Answer answer;
};
struct Ready {
  static constexpr std::string_view name = "StreamReady";
  End end;
};
struct Hold {
  static constexpr std::string_view name = "HoldStream";
  Token token = 0;
  End end;
};
struct Held {
  static constexpr std::string_view name = "StreamHeld";
  Token token = 0;
};
// Ahead of the Held for a Release, once a file server has kept the file's close waiting for a second.
struct ClosingSlowly {
  static constexpr std::string_view name = "StreamClosingSlowly";
  Token token = 0;
};
struct Release {
  static constexpr std::string_view name = "ReleaseStream";
  End end;
  Token token = 0;       // Unless 0, it is answered with Held.
  Token next_token = 0;  // The sender's. A claim with this token or a later one has overtaken the release.
};
// To each holder of a file, when it is locked or unlocked.
struct Locked {
  static constexpr std::string_view name = "StreamLocked";
  End end;
  bool is_locked = false;
};
// The pipe has lost its last reader, so no more may be written behind.
struct RecallCredit {
  static constexpr std::string_view name = "RecallStreamCredit";
  StreamId stream;
};
struct CreditReturned {
  static constexpr std::string_view name = "StreamCreditReturned";
  StreamId stream;
};
// After a death, a pipe's home asks whether a holder of its read end still has a process for it. One that has
// none releases it instead of answering.
struct AskIfReading {
  static constexpr std::string_view name = "AskIfReadingStream";
  StreamId stream;
};
struct StillReading {
  static constexpr std::string_view name = "StillReadingStream";
  StreamId stream;
  ViewNumber view = 0;
};
// From a former home, for a Request or a Hold that it has not acted on.
struct Redirect {
  static constexpr std::string_view name = "StreamRedirect";
  Token token = 0;
  Address address;
};
// To each node that the new home counts as a holder.
struct Rehomed {
  static constexpr std::string_view name = "StreamRehomed";
  End end;
  Address address;
};

inline constexpr std::size_t telling_start = 4 << 10;  // Of a write: as much as is looked for in its file.

// A Hold for a stream whose home is dead, sent to its arbiter. In a settled view the answer may be a
// Redirect.
struct Claim {
  static constexpr std::string_view name = "ClaimStream";
  Token token = 0;
  ViewNumber view = 0;
  End end;
  std::uint32_t moves = 0;
  std::vector<std::pair<Token, std::string>> writes;  // The starts of those to a file that are unanswered.
  bool is_assured = false;                            // For a pipe's read end: see Exposure.
  enum class Kind : std::uint8_t {
    of_holder,    // The dead home had counted this node.
    of_newcomer,  // It had not, so this node must still say Hold to the next.
    of_open_hold  // The address lives, but may be a former home's, and has yet to answer a Hold.
  } kind = Kind::of_holder;
};
struct ClaimNoted {
  static constexpr std::string_view name = "StreamClaimNoted";
  Token token = 0;
  ViewNumber view = 0;
};
struct Lost {
  static constexpr std::string_view name = "StreamLost";
  End end;
  int error = 0;
};

// ---- A job's standard streams, whose home is its client. The node that it talks to is the gateway.

// Of each channel. It is the `data` of a client's answer to Blocking, so that its gateway can answer the
// next.
using ChannelModes = std::array<std::optional<bool>, 4>;

// A member of the terminal's session.
struct TerminalUser {
  std::uint32_t group = 0;
  bool ignores_ttou = false;
};

struct ClientRequest {
  Token token = 0;  // First, for the gateway to see.
  Token age = 0;    // No request before `token - age` will be repeated, so their answers can be forgotten.
  Channel channel = Channel::input;
  std::optional<TerminalUser> user;
  Operation operation;
  std::optional<RequestName> repeats;  // Its process asked this from another node, and moved unanswered.
  std::optional<Incarnation> dead_borrower;
  std::uint32_t opening = 0;  // Unless 0, what FileCall::Kind::open_anew gave.
  RestOfWrite rest;
  std::optional<NamedLog> log;  // The write is to be appended, and only if the channel leads to this file.
};

struct ToClient {
  static constexpr std::string_view name = "ToClient";
  JobId job;
  std::string_view request;  // An encoded ClientRequest, which the gateway need not read.
  ViewNumber loss = 0;       // It can tell of no death that came after this view.
  bool may_answer_lazily = false;
};
struct FromClient {
  static constexpr std::string_view name = "FromClient";
  JobId job;
  std::optional<Reply> reply;  // Without one: whatever was told to wait should try again.
};
struct ClientNotHere {
  static constexpr std::string_view name = "ClientNotHere";
  JobId job;
};
// The client has stopped answering. These requests are ahead of any that are yet to reach the gateway.
struct ClientSilent {
  static constexpr std::string_view name = "ClientSilent";
  JobId job;
  Token up_to = 0;
};

// What a client and its gateway say of the files that the client appends to: see own_appends.h. A `place` is
// the client's number for one of its files, and has one question at a time.
namespace appends {
struct AskPermit {
  std::uint64_t inode = 0;
  Duration life{};
  bool is_renewal = false;  // The client's file was none of the last answer's `logs`.
  Token number = 0;
};
struct AskKeeper {
  std::uint32_t log = 0;  // Among the last answer's.
  std::string data;
  std::optional<std::uint64_t> size_limit;
};
struct Question {
  std::uint8_t place = 0;
  std::variant<AskPermit, AskKeeper> what;
};

struct Permit {
  std::vector<FileStatus> logs;  // Those with that inode which have keepers. The permit is not for them.
  bool is_endless = false;
  Token question = 0;
};
struct Appended {
  int error = 0;
  std::uint64_t count = 0;
};
struct NewGateway {};  // It knows of no earlier question, for any place.
struct News {
  std::uint8_t place = 0;
  std::variant<Permit, Appended, NewGateway> what;
};

inline constexpr std::size_t most_places = 4;
inline constexpr Duration shortest_permit = 250ms, longest_permit = 4s;
}  // namespace appends

// A frame is a run of these, in its direction. An empty one is followed by an appends::News or Question.
struct FrameToClient {
  Incarnation from;
  std::string_view request;
};
struct FrameFromClient {
  Incarnation to;
  std::optional<Reply> reply;
};

}  // namespace vproc::streams
