#include "vproc/moves/full_nodes.h"

namespace vproc {
namespace {

constexpr Duration review_period = 500ms;

struct UserIsFull {
  static constexpr std::string_view name = "UserIsFull";
  Uid user{};
  bool is_full = false;
};

}  // namespace

FullNodes::FullNodes(Roster& roster, Timers& timers, Post& post, std::function<bool(Uid)> is_full_here)
    : post_(post), is_full_here_(std::move(is_full_here)), review_(timers, [this] { announce_room(); }) {
  post.on<UserIsFull>([this](Incarnation from, const UserIsFull& news) {
    if (news.is_full) {
      full_.insert({from.node, news.user});
    } else {
      full_.erase({from.node, news.user});
    }
  });
  roster.on_change([this](const ViewChange& change) {
    const auto has_died = [&](const auto& entry) { return change.died.test(number_of(entry.first)); };
    std::erase_if(full_, has_died);
    std::erase_if(told_, has_died);
  });
}

void FullNodes::on_placed(NodeId source, Uid user) {
  if (!is_full_here_(user) || told_.contains({source, user})) return;
  told_.insert({source, user});
  post_.send(source, UserIsFull{user, true});
  review_.set_within(review_period);
}

void FullNodes::announce_room() {
  for (const auto& [source, user] : std::exchange(told_, {})) {
    if (is_full_here_(user)) {
      told_.insert({source, user});
    } else {
      post_.send(source, UserIsFull{user, false});
    }
  }
  if (!told_.empty()) review_.set(review_period);
}

}  // namespace vproc
