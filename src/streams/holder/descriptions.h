// Makes streams, and finds them again from images.
#pragma once

#include "streams/holder/holdings.h"

namespace vproc::streams {

// /dev/null, withheld input, or a channel of the client of whichever job uses it. None has anything to count
// or close.
struct Plain final : Description {
  struct Fields {
    std::optional<Channel> channel;
    bool readable = false, writable = false, terminal = false;
    bool is_file = false;
    std::uint32_t opening = 0;  // As in ClientRequest.
    bool is_withheld = false;
    bool is_out_of_reach = false;  // It is withheld since it stands for a file that a detached job lacks.
    bool is_commands_own = false;  // What it stands for is no loop's list.
    std::int64_t job_began_ns =
        0;  // Unless 0, it is that job's alone, so that a node can tell if it holds it.

    Kind kind() const {
      if (is_withheld) return Kind::withheld;
      return channel ? Kind::client : Kind::null;
    }
    auto operator<=>(const Fields&) const = default;
  };
  explicit Plain(const Fields& of)
      : Description(of.kind(), of.readable, of.writable, of.terminal), fields(of) {}
  Fields fields;
  std::shared_ptr<const void> hold;  // Shared by all that lead to one output of one job.
};

inline const Plain* as_plain(const Description& stream) {
  const bool plain = stream.kind() != Description::Kind::pipe && stream.kind() != Description::Kind::file;
  return plain ? static_cast<const Plain*>(&stream) : nullptr;
}

class Descriptions {
 public:
  Descriptions(Homes& homes, Holdings& holdings) : homes_(homes), holdings_(holdings) {}

  std::pair<Stream, Stream> make_pipe(JobId job = {}, MemoryAccount::Ptr payer = nullptr);
  Stream make_text(std::string_view text, MemoryAccount::Ptr payer = nullptr);
  Stream adopt(OpenFile file, int flags);
  void gather_log(const Stream& log, std::function<void()> done);  // That has just been adopted. See Logs.
  Stream adopt_pipe(JobId job, std::shared_ptr<File> end, Direction side, int same_pipe);
  Stream write_end_of(JobId job, const Home& pipe);
  Stream input_at_home(const Home& file);
  Stream find_file(JobId job, int descriptor, int flags);
  Stream null(int flags);
  Stream withheld_input(std::optional<Channel> behind, bool is_commands_own) {
    return plain(
        {.channel = behind, .readable = true, .is_withheld = true, .is_commands_own = is_commands_own});
  }
  Stream missing_input() { return plain({.readable = true, .is_withheld = true, .is_out_of_reach = true}); }
  Stream client(Channel channel, ClientLayout::Kind kind, std::int64_t job_began_ns = 0);
  bool holds_output(const Job& job, Channel channel) const;  // Of its client.
  Stream new_opening(const Description& file, std::string_view answer,
                     int flags);  // To FileCall::Kind::open_anew.

  static std::uint32_t type_of(const Description& stream);
  void put_in_kernel(JobId job, const Description& stream, const MakePipe& make);
  std::vector<int> kernel_descriptors(JobId job) const;
  std::vector<int> read_ends_in_doubt(JobId job) const;
  int kernel_descriptor(JobId job, const Description& stream) const;
  std::optional<LateLoan> lend_late(JobId job, const Description& file) const;

  bool has_exact_offset(const Description& stream) const;

  static void save(Writer& image, const Stream& stream, RequestName sent = {});  // See Reference::sent.
  Stream restore(Reader& image);

 private:
  Stream pipe_end(JobId job, const StreamId& id, Direction side);
  Stream plain(const Plain::Fields& fields);
  Stream jobs_output(const Plain::Fields& fields);

  Homes& homes_;
  Holdings& holdings_;
  absl::btree_map<Plain::Fields, Stream> plain_;
  struct Output {
    std::weak_ptr<const void> hold;
    Stream::weak_type inherited;  // As opposed to those that were opened anew.
  };
  absl::btree_map<std::pair<std::int64_t, std::optional<Channel>>, Output> outputs_;  // As in Plain::Fields.
};

}  // namespace vproc::streams
