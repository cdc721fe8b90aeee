#include "daemon/history_reader.h"

namespace vproc {

using client::ReadHistory;

HistoryReader::HistoryReader(boost::asio::io_context& loop, Node& node, Sessions& sessions,
                             std::string folder)
    : pen_(loop, std::bind_front(&Node::submit, &node), std::move(folder), /*secret=*/{},
           [](std::string_view) {}),
      rest_timer_(node.timers(), [this] { pen_.rest(); }) {
  const auto serve = [this](Session&, ReadHistory request, const ClientCall<ReadHistory>& call) {
    constexpr std::size_t longest_name = 100;
    if (request.excerpt.file.size() > longest_name)
      return call.fail(Error::invalid, "the file's name is too long");
    std::erase_if(waiting_, [](const auto& entry) { return !entry.second.is_open(); });
    waiting_.emplace_back(std::move(request.excerpt), call);
    if (!is_reading_) serve_next();
  };
  sessions.on<ReadHistory>(serve, /*at_once=*/1);
}

void HistoryReader::serve_next() {
  is_reading_ = !waiting_.empty();
  if (!is_reading_) return rest_timer_.set(1s);
  rest_timer_.cancel();
  const auto [wanted, call] = std::move(waiting_.front());
  waiting_.pop_front();
  pen_.read(wanted, [this, call = call](const annals::Pen::Text& text) {
    if (text) call.reply(*text);
    if (!text) call.fail(Error::unavailable, text.error());
    serve_next();
  });
}

}  // namespace vproc
