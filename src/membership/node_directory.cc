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

NodeDirectory::NodeDirectory(Roster& roster, Timers& timers, Post& post,
                             std::function<std::vector<NodeRow>()> table)
    : roster_(roster),
      post_(post),
      table_(std::move(table)),
      patience_(timers, [this] { answer(table_()); }) {
  post.on<Ask>([this](Incarnation from, Ask ask) { post_.send(from, Table{ask.round, table_()}); });
  post.on<Table>([this](Incarnation, const Table& reply) {
    if (reply.round == round_) answer(reply.rows);
  });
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
