// Serves the history's files to clients whose machines lack them, a piece at a time and in turn.
#pragma once

#include <deque>

#include "annals/pen.h"
#include "client/history_requests.h"
#include "daemon/sessions.h"

namespace vproc {

class HistoryReader {
 public:
  HistoryReader(boost::asio::io_context& loop, Node& node, Sessions& sessions, std::string folder);

 private:
  void serve_next();

  annals::Pen pen_;  // Of its own, so that no reader holds up the scribe.
  std::deque<std::pair<history::Excerpt, ClientCall<client::ReadHistory>>> waiting_;
  bool is_reading_ = false;
  Timer rest_timer_;
};

}  // namespace vproc
