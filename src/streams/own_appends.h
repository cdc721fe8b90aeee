// A client's appends to one of its own files. Appends from two machines overwrite each other on a file
// server, so the client makes them itself only under a *permit*, which says that the file has no keeper in
// the farm. Otherwise its gateway has the keeper make them: see home/client_appends.h.
//
// Invariant: the log gets no keeper until the permit's life, counted from the client's question, has run out.
#pragma once

#include "streams/protocol.h"

namespace vproc::streams {

class OwnAppends {
 public:
  using Ask = std::function<void(decltype(appends::Question::what))>;
  struct ByItself {};
  struct AwaitsGateway {};
  struct AwaitsDevice {};
  using Way = std::variant<ByItself, AwaitsGateway, AwaitsDevice, appends::Appended>;
  struct Write {
    Channel channel = Channel::output;
    std::uint32_t opening = 0;
    std::string_view data;
    std::optional<std::uint64_t> size_limit;
  };

  // Call it before each write to the file, and again after a wait. The bytes may have grown by then.
  Way route(ClientDevices& devices, const Write& write, const Ask& ask);
  // After a write by the client itself. If that has outlasted its permit, this is AwaitsGateway or
  // AwaitsDevice until it is known whether a keeper has come, and an error if one has.
  Way confirm(ClientDevices& devices, const Write& write, const Ask& ask);
  void on(const appends::News& news);
  void leave_gateway();  // For good. An append that needs a permit then fails.

 private:
  struct Unasked {};
  struct Asking {
    FileStatus before;
    Instant since;
    std::optional<appends::Permit> answer;
  };
  struct Permitted {
    Instant until;
  };
  struct Kept {
    std::uint32_t log = 0;
    bool has_asked = false;
    std::optional<appends::Appended> answer;
  };

  Way ask_for_permit(ClientDevices& devices, Channel channel, const Ask& ask);
  std::optional<Way> weigh_answer(ClientDevices& devices, Channel channel, const Asking& asking);
  static Way go_by_keeper(ClientDevices& devices, const Write& write, const Ask& ask, Kept& kept);

  std::variant<Unasked, Asking, Permitted, Kept> state_;
  Duration life_ = appends::shortest_permit;
  Token last_question_ = 0;
  bool has_left_gateway_ = false;
  bool has_overrun_ = false;
};

}  // namespace vproc::streams
