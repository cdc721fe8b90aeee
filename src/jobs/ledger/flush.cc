#include "jobs/ledger/flush.h"

namespace vproc::ledger {

struct Flush::Down {
  static constexpr std::string_view name = "FlushStatuses";
  ViewNumber view;
};
struct Flush::Up {
  static constexpr std::string_view name = "StatusesFlushed";
  ViewNumber view;
  bool from_root;
};

Flush::Flush(Context& context, Submitter& submitter) : context_(context), submitter_(submitter) {
  context.on<Down>([this](NodeId from, Down down) {
    asker_ = from;
    const std::vector<NodeId> children = context_.barrier.children();
    for (const NodeId child : children) context_.post.send(child, down);
    awaited_ = children.size() + 1;
    submitter_.await_filing([this] { count_down(); });
  });
  context.on<Up>([this](NodeId, Up up) {
    if (!up.from_root) return count_down();
    if (done_) std::exchange(done_, nullptr)();
  });
}

void Flush::start(std::function<void()> done) {
  done_ = std::move(done);
  context_.post.send(context_.roster.view().members.front().node, Down{context_.view()});
}

void Flush::count_down() {
  if (--awaited_ == 0) context_.post.send(asker_, Up{context_.view(), context_.barrier.parent() == no_node});
}

}  // namespace vproc::ledger
