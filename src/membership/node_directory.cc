#include "membership/node_directory.h"

namespace vproc {

struct NodeDirectory::Ask {
  static constexpr std::string_view name = "AskNodeTable";
  std::uint64_t round;
};
struct NodeDirectory::Table {
  static constexpr std::string_view name = "NodeTable";
  std::uint64_t round;
  std::vector<NodeRow> rows;
};
struct NodeDirectory::Remark {
  static constexpr std::string_view name = "NodeRemark";
  std::string text;
};

NodeDirectory::NodeDirectory(Roster& roster, Timers& timers, Post& post,
                             std::function<std::vector<NodeRow>()> table)
    : roster_(roster), post_(post), table_(std::move(table)), patience_(timers, [this] { answer(rows()); }) {
  post.on<Ask>([this](Incarnation from, Ask ask) { post_.send(from, Table{ask.round, rows()}); });
  post.on<Table>([this](Incarnation, const Table& reply) {
    if (reply.round == round_) answer(reply.rows);
  });
  post.on<Remark>([this](Incarnation from, Remark remark) {
    remarks_[from.node] = {from.since, std::move(remark.text)};
  });
  roster.on_change([this](const ViewChange&) { tell_coordinators(); });
}

void NodeDirectory::remark(std::string text) {
  for (const Incarnation& told : std::exchange(told_, {})) {
    if (text.empty() && roster_.is_alive(told)) post_.send(told, Remark{});
  }
  remark_ = std::move(text);
  tell_coordinators();
}

void NodeDirectory::tell_coordinators() {
  for (const NodeId node : roster_.view().coordinators) {
    if (!remark_.empty() && roster_.is_up(node) && told_.insert(roster_.incarnation_of(node)).second)
      post_.send(node, Remark{remark_});
  }
}

std::vector<NodeRow> NodeDirectory::rows() const {
  std::vector<NodeRow> all = table_();
  for (NodeRow& row : all) {
    const auto remark = remarks_.find(row.node);
    if (row.why.empty() && remark != remarks_.end() && remark->second.first == row.since)
      row.why = remark->second.second;
  }
  return all;
}

void NodeDirectory::list(Done done) {
  waiting_.push_back(std::move(done));
  if (patience_.is_set()) return;
  patience_.set(1s);
  for (const NodeId coordinator : roster_.view().coordinators) {
    if (!roster_.is_suspect(coordinator)) return post_.send(coordinator, Ask{round_});
  }
}

void NodeDirectory::answer(const std::vector<NodeRow>& rows) {
  ++round_;
  patience_.cancel();
  for (const Done& done : std::exchange(waiting_, {})) done(rows);
}

}  // namespace vproc
